# `wait-reboot-safe` waited for a suspended VM that had left

**Found by** the independent test of hosts.

**Symptom.** While a VM was suspended on its new host, its former host was "waiting for gateways" without end.

**Cause.** A gateway counted the VM's previous host as a route during every pause.

**Fix.** It counts the source that the pause names, and the previous host only for a pause without one. This has no cost.

**Tests.** `TestOnlyTheSourceOfAPauseCountsAsARoute` in `internal/gateway/locator`, and `TestLibvirtRuns/guest_restored_paused` in `test/qemu`.
