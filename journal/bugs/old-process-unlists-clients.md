# The old process unlisted the clients that it had let into a frozen new process

**Found by** the independent test of the published services.

**Symptom.** The new process froze at the finish of an upgrade in place. 40 of 40 clients that connected just then had no reset after 20 s.

**Cause.** The old process released SYNs for another second after it had stopped accepting, and removed those tuples from the backups at its exit.

**Fix.** It releases no SYN that it captures after it has stopped accepting. It also passes its pending handshakes to the new process, which sends them to its backups before it reports the finish.

**Test.** `TestSuspendedServerReleasesNoSYN` and `TestSuccessorListsThePendingHandshakes` in `internal/gateway/public`.
