# `ovgate status` omitted a removed host's VMs

**Found by** the independent test of the operator's tools. The previous release has it too.

**Symptom.** After `node remove --force`, dials got `ingress_unavailable`, and the status named no problem.

**Cause.** It derived its problems from the registered hosts.

**Fix.** The API's `misplaced` filter also selects the VMs that run on an unregistered host, and the status counts them for each host. A listing of all VMs would have made every status as large as the directory. So the fix needs an upgraded control node. `vm list --misplaced` repeats the old filter in the client; it, the metric and the total of VMs on registered hosts are unchanged.

**Test.** `controlplane.TestStatusNamesTheVMsOfARemovedHost`.
