# A reading client lost the bytes before a guest's reset

**Found by** the review of the journal.

**Symptom.** A slow reader got only a part of the bytes that the gateway had acknowledged before the guest's RST.

**Cause.** Three fixed timeouts: 10 s in the gateway, 250 ms in the library and 300 ms in the commands.

**Fix.** The gateway's 10 s restart when the client takes bytes. The library keeps the bytes before `connection_reset` readable. The commands wait until their output has not progressed for 10 s. A first version still lost bytes, because its RST discarded the local socket's send queue; the commands now wait for that queue too. Other failures keep the short timeouts, for P3.

The independent test of streams still lost 170 of 300 kB at a steady 8 kB/s, because a TCP window opens only in large steps. The library and `connect` on a pipe now [take all bytes at once](late-resets-after-a-guests-fin.md). On Linux, `forward` watches its local peer's receive queue through `sock_diag` (`cli.TestSmallReadCountsAsProgress`). Nothing shows a remote peer's reads, so a published port cannot tell a slow reader from one that must be reset after 10 s.

**Conflict.** Both send the same packets, so a gateway that holds bytes beyond the client's window cannot give the one its bytes and the other a reset after 10 s. Over a veth pair, readers of 2 to 8 kB/s got 135 of 300 kB, and one of 16 kB/s got all. For a client on its own machine, the gateway uses `sock_diag` too, and both cases are right.

**Race.** The gateway reads the two queues one after the other. A segment between the two reads made the first count too high, so that small reads never exceeded it, and the reader was reset after 10 s. `test/scenarios` showed that symptom once. With 20 ms inserted between the reads, the test of the closed window failed 6 of 60 runs. The gateway now reads its own queue first, so such a segment makes the count too low. The [first attempt](heartbeats-postpone-reset.md) took any change for progress.

**Attempts for remote clients.**

- A client that does not write gets the client timeout instead of 10 s. If it does not read either, that breaks the promise of a reset after 10 s, which it sees only with `poll`. d515d92 restored the 10 s, and so lost a slow reader's acknowledged bytes again. Confirmed data ranks higher, so the longer wait stays. A client with undeliverable bytes keeps the 10 s, because it may never read.
- Granting the guest only the client's free window would leave no such bytes. No event reports that window, so a prototype polled `TCP_INFO`. In three runs, a client with `SO_RCVBUF` of 64 KiB then got 2 Mbit/s instead of 5,900 to 6,700. It was not tuned, because it also leaves the end of a download in a guest that has closed its socket, which a late reader can outlast.

**Cost.** `Read` reports such a reset only after the buffered bytes, and `connect` with a blocked stdout after up to 10 s.

**Tests.** `scenarios.TestSlowReaderGetsTheBytesBeforeAGuestsReset`, `scenarios.TestPublishedReaderWithAClosedWindowGetsTheBytesBeforeAGuestsReset`, `scenarios.TestGuestsResetReachesAPublishedClientThatNeitherReadsNorWrites`, `client.TestLateReaderGetsTheBytesBeforeAGuestsReset`, `session.TestScripts`.
