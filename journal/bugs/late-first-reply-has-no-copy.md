# A lost first reply waited 3 s if it followed a cookie's handshake by two minutes

**Found by** reading the [rule that copies a first flight](../handshake-order.md#a-cookie-without-timestamps).

**Cause.** A guest with SYN cookies and without timestamps has no RTT sample, so its first timeout is 3 s. The agent recognized its first flight by the handshake's record, which expires after two minutes.

**Fix.** The connection's entry keeps the guest's first sequence number, and the agent copies that segment at any age. Its ACK gives the guest a sample. The fix was tested against the agent's datapath, not against a real guest.

**What remains.** That number is in neither the handoff nor the state file, and the kernel fast path passes the segment without the agent. Copying the first segment that each host sees would cover the first two. We rejected it, because every connection of a guest without timestamps, such as Windows, would pay for a copy after each migration.

**Tests.** `datapath.TestFirstSegmentWithoutTimestampsIsCopiedAtAnyAge` and `datapath.TestKnownBugLateFirstSegmentHasNoCopyAfterAMigration`.
