# A member that was assumed lost kept running

**Found by** a review of [store-restart.md](../store-restart.md).

**Symptom.** With current disks, Raft stays safe whatever the omitted member does. If it alone has a confirmed write, the others reuse that log index. Raft never replaces a committed entry, so after the partition the member keeps a history that the others do not have. In the test, it neither stopped nor confirmed a write.

**Cause.** The override raised the term, which only kept the member's log from winning a later start.

**Fix.** A term has a counter of 5 bits for each member, above 24 bits for elections. A start increments the counters of those it leaves out. A member that receives a later term with another value of its own counter drops the message and closes its store. The control node then rejoins by the usual rules.

**Rejected.** Stopping at every jump of the term would also stop a running member whose log was compared, and which then waits for the lost one. Cutting the member off at the starting node misses a leader that was started without the flag.

**Limits.** Both nodes need this version. The writes that only the omitted member had are still lost, as the option states.

**Test.** `TestMemberThatWasAssumedLostStopsAndRejoins`.
