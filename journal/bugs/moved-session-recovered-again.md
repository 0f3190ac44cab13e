# A session that had moved was recovered a second time, also after its deletion

**Found by** the independent test of transfers and failovers.

**Symptom.** A guest replied and closed while its client was offline, and the gateway got SIGTERM. 20 to 44% of the returning clients got the session by a failover, and the real successor kept its copy.

**Cause.** A session without a guest leg moves without a claim, so the agent's record still names the first gateway. The agent takes that one's retirement for a crash.

**Fix.** A gateway refuses the failover of a session with both FINs if the record's holder and the client's last gateway have both retired. The client's search then finds the session, or ends it.

**What remains.** If the first gateway crashes after the transfer, a second copy is still possible. The successor would have to claim a connection for which it has no guest leg.

**Cost.** If the successor of such a session crashes before the client has returned, the session is lost.

**Test.** `TestClosedSessionThatHasMovedIsNotRecoveredAgain` in `test/mobility`.
