# After upgrades in place in quick succession, live published clients got reset probes for up to 12 hours

**Found by** the independent test of hosts and upgrades.

**Cause.** A backup's new process inherits the list of a live gateway, which may choose another backup. The list is then stale for 15 s. If that gateway was replaced in this time, its retirement started resets for connections that had moved, and a live client never confirms one.

**Fix.** A replaced process retires only after its backups have emptied their lists. So a list is discarded at a retirement while another process has the same public address. A crash discards nothing. The tester's script then showed no probe for 50 clients.

**Rejected.** Dropping a client that answers for several rounds would weaken the resets after a crash.

**Test.** `inplace.TestUpgradesInSuccessionLeaveNoResetsOfLiveClients`.
