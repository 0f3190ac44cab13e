# A gateway that had ended kept its failover clients waiting

**Found by** the independent check's deadline for a failover, in two of three runs with seed 1.

**Symptom.** One gateway was restarted, and another was cut off from all nodes a second later. The sessions that had chosen the second one continued after 8.5 to 15 s, although two gateways were ready and the verdict came after 3 s.

**Cause.** The isolated gateway never learned the verdict. Its incarnation ended after 4 s, but each recovery had a context of its own, and went on sending Deferred frames until its 8 s had passed. By reading, one that had reached its commit would have done so for 30 s. That is all the time that the client has, so its session would have been lost.

**Fix.** Both contexts end with the incarnation. Closing the client's connection instead was rejected: it would race with the attachment that follows a success.

**False alarm.** Three runs after the fix lost sessions after 34 s. Their recorder had the client library of an older commit, whose session queries had another format.

**Test.** `TestEndedSuccessorReleasesItsClients` in `test/failover`, for the wait for the verdict. No test ends an incarnation within a commit.
