# A reading client lost the bytes before a guest's reset

**Found by** the review of the journal.

**Symptom.** A slow reader got only a part of the bytes that the gateway had acknowledged before the guest's RST.

**Cause.** Three fixed timeouts: 10 s in the gateway, 250 ms in the library and 300 ms in the commands.

**Fix.** The gateway's 10 s restart when the client takes bytes. The library keeps the bytes before `connection_reset` readable. The commands wait until their output has not progressed for 10 s. A first version still lost bytes, because its RST discarded the local socket's send queue; the commands now wait for that queue too. Other failures keep the short timeouts, for P3.

The independent test of streams still lost 170 of 300 kB at a steady 8 kB/s, because a TCP window opens only in large steps. The library and `connect` on a pipe now [take all bytes at once](bug-late-resets-after-a-guests-fin.md). On Linux, `forward` watches its local peer's receive queue through `sock_diag` (`cli.TestSmallReadCountsAsProgress`). Nothing shows a remote peer's reads, so a published port cannot tell a slow reader from one that must be reset after 10 s.

**Cost.** `Read` reports such a reset only after the buffered bytes, and `connect` with a blocked stdout after up to 10 s. A remote reader that needs over 10 s for one step is still cut off.

**Tests.** `scenarios.TestSlowReaderGetsTheBytesBeforeAGuestsReset`, `client.TestLateReaderGetsTheBytesBeforeAGuestsReset`, `session.TestScripts`.
