# Each transfer restarted the host timeout of a paused VM's session

**Found by** the independent test of transfers and failovers.

**Symptom.** With `--host-timeout 15s` and a drain after 12 s, `host_timeout` came after 27 s.

**Cause.** The successor's wait for its grant began at the adoption.

**Fix.** That wait includes the pause in the snapshot, and keeps at least 2 s for a VM that has just resumed.

**Second fix.** A silent host's wait still restarted. The snapshot now has the time that has passed, by the heartbeats, the path or an earlier holder. It is a field of its own, because the time of the pause also steers the repair of the guest's timers. `TestHostTimeoutIncludesTheSilenceAtEachPreviousHolder` shows it.

**Cost.** None.

**Test.** `TestHostTimeoutIncludesThePauseAtThePreviousHolder` in `internal/gateway/loop`.
