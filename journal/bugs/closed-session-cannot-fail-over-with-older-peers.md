# A closed session cannot fail over with a client or agent of 0.2.0

**Found by** the independent check of the mobility fixes.

**Symptom.** After `Close`, the guest wrote 100 bytes and the upgraded gateway was killed. The guest was reset before the end of the upload.

**Cause.** The gateway marked each discarded byte as confirmed, so the agent dropped it. Only a query that skips the guest's bytes gets past that gap, and it needs a new client, successor and agent.

**Fix.** The mark stays at the client's position until the discarded bytes exceed what any successor can read, about 17 MiB. A lag of one guest window would have been smaller, but 0.2.0 recovers up to the client's credit beyond it. A closed session thus uses the replay budget as a stalled download does.

**Test.** `TestReplayOffsetKeepsTheDiscardedBytesThatASuccessorCanTake`.
