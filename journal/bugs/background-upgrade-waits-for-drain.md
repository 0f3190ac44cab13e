# `--replace --background` did not return after its new process got SIGTERM

**Found by** the independent test of published services.

**Symptom.** The command, and so `systemctl reload`, waited until the last session that had moved had ended.

**Cause.** It learned of a failure only from the new process's exit, and that process drains first.

**Fix.** A new process that fails with sessions reports the error through the command's pipe. It first suspends its public listeners. Without that, it refused the next client in 12 of 24 runs, which the long wait had hidden.

**Cost.** None.

**Test.** `TestBackgroundUpgradeReturnsWhileItsTerminatedProcessDrains` in `test/inplace`.
