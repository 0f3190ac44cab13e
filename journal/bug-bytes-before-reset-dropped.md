# A reading client lost the bytes before a guest's reset

**Found by** the review of the journal.

**Symptom.** A slow reader got only a part of the bytes that the gateway had acknowledged before the guest's RST.

**Cause.** Three fixed timeouts: 10 s in the gateway, 250 ms in the library and 300 ms in the commands.

**Fix.** The gateway's 10 s restart when the client takes bytes. The library keeps the bytes before `connection_reset` readable. The commands wait until their output has not progressed for 10 s. A first version still lost bytes, because its RST discarded the local socket's send queue; the commands now wait for that queue too. Other failures keep the short timeouts, for P3.

The independent test of streams still lost 170 of 300 kB at a steady 8 kB/s, because a TCP window opens only in large steps. The library and `connect` on a pipe now [take all bytes at once](bug-late-resets-after-a-guests-fin.md). On Linux, `forward` watches its local peer's receive queue through `sock_diag` (`cli.TestSmallReadCountsAsProgress`). Nothing shows a remote peer's reads, so a published port cannot tell a slow reader from one that must be reset after 10 s.

**Conflict.** Both send the same packets, so no gateway can give the one its bytes and the other a reset after 10 s. Acknowledged data ranks higher: a published client now has the client timeout for each step of its window. One that neither reads nor writes sees the later reset only with `poll`. A client with undeliverable bytes keeps the 10 s, because it may never read, and each further write would be acknowledged and lost. If it also reads that slowly, it is still cut off.

**Cost.** `Read` reports such a reset only after the buffered bytes, and `connect` with a blocked stdout after up to 10 s.

**Tests.** `scenarios.TestSlowReaderGetsTheBytesBeforeAGuestsReset`, `scenarios.TestPublishedReaderWithAClosedWindowGetsTheBytesBeforeAGuestsReset`, `client.TestLateReaderGetsTheBytesBeforeAGuestsReset`, `session.TestScripts`.
