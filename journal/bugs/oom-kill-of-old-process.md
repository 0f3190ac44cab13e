# An OOM kill of the old process stopped the new one

**Found by** the test that followed reports about similar systems.

**Symptom.** After a reload and an OOM kill of the old process, the unit was `deactivating`, and the gateway refused new clients until its last session had ended.

**Cause.** systemd's default `OOMPolicy` stops a unit when any of its processes is killed for memory.

**Fix.** The unit has `OOMPolicy=continue`. The main process's death still restarts it.

**What remains.** The old process is the main one until the finish, so its crash before that still ends the new one. `ExitType=cgroup` was not tried: the unit would then not restart while an earlier process drains.

**Cost.** None.

**Test.** The check of the units in `test/deployment/package_test.go`. A real systemd in QEMU showed both the bug and the fix.
