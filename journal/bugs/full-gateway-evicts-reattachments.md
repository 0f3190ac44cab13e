# A gateway that is full by its descriptor limit evicts its own sessions' reattachments

**Found by** the independent test of limits. With 4,096 descriptors, 3,470 sessions and a round trip of 400 ms, a reset of all connections ended 601 to 1,985 sessions.

**Cause.** The budget for handshakes was the descriptor limit minus all sessions, although a detached one holds no descriptor. That left 256 to 370. Each further connection evicted the oldest, which was about to finish.

**Fix.** The budget leaves out the sessions that have outlived their socket. So each client whose connection the gateway has seen end has a descriptor for its next one.

**Measured.** The evictions fell from over 7,000 to none, in one run on four cores of an overloaded machine. 878 sessions were still lost there, with handshakes refused as `queue_full`, and 312 with 20,000 descriptors.

**Remains.** If the gateway has not seen the old connections end, as after an address change, they keep their descriptors, and the budget is as small as before.

**Test.** `TestDetachedSessionCountsAsSocketlessUntilItsEnd` covers the count. No test in the repository fills a gateway's descriptors.
