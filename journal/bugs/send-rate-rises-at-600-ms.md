# A client sends more at a round trip of 600 ms than at 40 ms

**Found by** CI: `TestSendRateDoesNotRiseAsAnswersGetLater/reattachments/600ms` counted 61 packets against a limit of 60. The test compared each round trip with a constant that left room for the worst jitter, and so hid that the mean did rise.

| Loop; mean packets in 20 s, 200 runs | 40 ms | Later |
| --- | --- | --- |
| Reattachments | 44 | 58 at 600 ms |
| Failovers | 81 | 94 at 1.5 s |
| Aborts | 50 | 62 at 1.5 s |

**Causes.**

- A watch's first retry comes after 500 ms whatever the timeout, since its first witness may have failed too. It also counted the first datagram as lost, and added a TCP query.
- A sample expired 5 s after its answer. At 1.5 s, the handshakes and the next silence take longer, and a TCP handshake of over 1 s gave no sample without the kernel's estimate, as behind a proxy. Each attempt then began with a timeout of 0 and the whole burst.
- The backoff of an abort outlasts every sample.

**Fix.** The early retry uses only datagrams. A sample lasts for 5 s plus its value, and a handshake within the timeout is a sample. An abort's searches use the last sample without decay, since no user waits for them. With jitter of 50%, the three loops now send 45, 75 and 50 packets at 40 ms, and 42 to 44, 34 and 33 at the later round trips.

**Test.** The same test now gives every round trip the same jitter (0, 50 and 99%). It keeps the constants, and also limits each count to that at 40 ms plus one connection.
