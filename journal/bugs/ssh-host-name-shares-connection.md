# Two VMs with one `HostName` shared an ssh connection

**Found by** the independent test of the clients.

**Symptom.** With `ControlMaster`, `ssh db-test.ovgate` ran its command in db-prod. The user had given both the same overlay address as their `HostName`.

**Cause.** The block selects such a VM by its name, but ssh derives `%C` of the `ControlPath` from the `HostName`.

**Rejected.** The name does not fit a socket's path beside `%C`. Comparing the two with their case ended the sharing for names with capitals, without need: VM names differ in more than case.

**Fix.** A VM's name gets a control socket only if it is its own `HostName`. That costs it one more `ssh -G`. If the path of `ovgate` has a double quote, no connection is shared anyway.

**Test.** `cli.TestVMsWithOneHostNameShareNoConnection`.
