# After an upgrade from another PID namespace, a frozen process's clients were never reset

**Found by** the independent test of the published services.

**Symptom.** The old process kept sessions with `terminate`, and froze. 20 of 20 clients had no reset after 30 s.

**Cause.** The new process could not kill it, and the backups leave the RSTs to the kernel, which still had the sockets.

**Fix.** Each process refuses the upgrade if it cannot see the other. A pidfd would not help: by its manual, `pidfd_send_signal` refuses a process outside the caller's namespace and its descendants.

**Cost.** An upgrade from a new container needs a shared PID namespace.

**Test.** `TestUpgradeFromAnotherPIDNamespaceIsRefused` in `test/published`.
