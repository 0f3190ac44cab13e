# Open: a published client's small writes stall after a migration

**Found by** the independent tests of streams and of histories under faults.

**Cause.** Linux rounds a scaled window up, so small segments never close it. The fixed receive buffer overflows during a pause, and the client backs off.

**Attempt, on bare sockets only.** A buffer of 72 KiB on the listener gives a window scale of 0. In one run of 28 write patterns, it still dropped data in 1 with an MTU of 1,500, and in 3 with 65,536. All were small writes after a bulk transfer. The option belongs in `openListener`, since `ConfigureListener` also serves TLS clients.

**Test.** `history/published-stall-after-pause.py` in `test/knownbugs`.
