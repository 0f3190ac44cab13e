# Each transfer restarted the host timeout of a paused VM's session

**Found by** the independent test of transfers and failovers.

**Symptom.** With `--host-timeout 15s` and a drain after 12 s, `host_timeout` came after 27 s.

**Cause.** The successor's wait for its grant began at the adoption.

**Fix.** That wait includes the pause in the snapshot, and keeps at least 2 s for a VM that has just resumed.

**What remains.** A snapshot does not say for how long a host has been silent, so a transfer still restarts that wait.

**Cost.** None.

**Test.** `TestHostTimeoutIncludesThePauseAtThePreviousHolder` in `internal/gateway/loop`.
