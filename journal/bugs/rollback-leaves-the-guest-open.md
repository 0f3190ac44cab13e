# A rollback resets the client, and leaves the guest's connection open for 10 minutes

**Found by** the independent test of the core.

**Symptom.** After sessions had exchanged 10 to 4,000 bytes with the discarded copy, the guest had their connections for 613 to 643 s.

**Cause.** The tickle had the numbers of the advanced connection. The older copy did not answer it, probably because it acknowledged data that this copy had not sent.

**Fix.** After a rollback, the leg tickles with unknown numbers, as a tombstone does.

**What remains.** A session that has ended in order on the destination is not reset, so its guest keeps the connection for those 10 minutes.

**Test.** `TestRollbackDiscardsTheNumbersOfTheTickle`.
