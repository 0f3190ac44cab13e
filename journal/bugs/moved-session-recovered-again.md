# A session that had moved was recovered a second time, also after its deletion

**Found by** the independent test of transfers and failovers.

**Symptom.** A guest replied and closed while its client was offline, and the gateway got SIGTERM. 20 to 44% of the returning clients got the session by a failover, and the real successor kept its copy.

**Cause.** A session without a guest leg moves without a claim, so the agent's record still names the first gateway. The agent takes that one's retirement for a crash.

**First attempt.** A gateway refused the failover of a session with both FINs if the record's holder and the client's last gateway had both retired. That missed a crash of the first gateway, and lost the session if its successor crashed before the client had returned.

**Fix.** The successor [tells the agent](completed-sessions-fill-replay-budget.md) that it has the session, and later that the session has ended.

**Test.** `TestClosedSessionThatHasMovedIsRecoveredOnlyAfterItsHoldersCrash` in `test/mobility`.
