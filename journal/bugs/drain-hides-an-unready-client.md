# A drain did not say that a client could not connect to any successor

**Found by** the review of the documented issues.

**Symptom.** `gateway drain --transfer --wait` said that no other gateway could adopt the session, although all were ready.

**Cause.** Every canceled transfer counted alike.

**Fix.** The blocker is `unready_client` if the last attempt ended with the client's Unready frame. Each attempt draws its successor again.

**Limit.** The session stays. Its client reaches only the holder, so a move would lose it, and open sessions come before a drain's end.

**Test.** `loop.TestClientWithoutASuccessorStaysAndIsReported`.
