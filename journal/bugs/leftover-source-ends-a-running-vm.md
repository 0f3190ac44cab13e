# Destroying the source's leftover copy ends a VM that runs on the destination

**Found by** the independent test of the connectors.

**Symptom.** A domain migrates to a host whose agent is down, and the Confirm step is lost, so the source stays `paused (migrating)`. `virsh destroy` of that copy resets the sessions with `vm_gone`, and the running VM is `stopped` until `vm place`.

**Cause.** The source waited after an exit only in the role `forwarding`, which needs a message of the destination's agent. Without one it had only suspended the VM, and took the destroy for the guest's end.

**Fix.** The follower's file records the migration's phase from libvirt's status. An exit in the switchover counts like one of unknown cause, unless the destination has stated its abandonment: the source keeps its record, grants the VM on request, and stops it only after 5 minutes. The file makes that survive a restart of the agent.

**Cost.** A guest that is really destroyed in its switchover, while the destination's agent is down, has its sessions reset after 5 minutes instead of at once.

**What remains.** If the source's agent is also down from before the pause until after the destroy, it finds only `shut off (destroyed)`, as after an ordinary destroy, and stops the VM unless the destination's agent is first.

**Test.** `TestLastStatusDecidesAboutADestroyedDomain`.
