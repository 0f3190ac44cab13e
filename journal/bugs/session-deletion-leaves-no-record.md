# `session delete` missed a moving session, and acted before its audit record

**Found by** the review of the known issues, and the independent test of access control.

**Symptom.** A session that moved three times during the command, or waited for its failover, continued. A control node that was killed while it waited for a silent gateway had reset the session without a record.

**Cause.** The deletion was only a call to each gateway. Nothing stored it, and the audit record followed the last answer.

**Fix.** The command first commits a revocation of the session's ID, with its audit record ([revocation-predicates.md](../revocation-predicates.md)). Each gateway then ends the session whenever it arrives, and refuses its failover.

**Cost.** One write to the store, and an audit record also for an ID that no session has.

**Remains.** Gateways forget the revocation after a minute. If the VM stays paused for longer and the holder then crashes, a modified client can still fail over. The fix needs the holder to report the guests that it has not reset yet.

**Test.** `control.TestDeletionEndsASessionThatMovesBetweenAllAnswers`, `gateway.TestRevocationRefusesALaterFailover`.
