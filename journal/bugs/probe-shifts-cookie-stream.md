# A tail loss probe removed the first byte of a request

**Found by** the independent test of streams. Of 400 requests of exactly one MSS to a listener with SYN cookies, 24 to 38 arrived on Linux 6.1 without their first byte, and both ends reported success. Newer kernels reset those sessions.

**Cause.** Until the guest confirms the connection, the gateway sends one MSS, because a listener takes a slightly later sequence number for a cookie with another MSS. The FIN joined that flight, and the tail loss probe cut the last MSS from it, which began one byte late. A retransmission after a fall of the path's MTU split the flight too.

**Fix.** `emitRange`, through which every transmission of data passes, sends only the segment at the first sequence number while the connection is unconfirmed. Limiting the first flight to the smallest tunnel MTU was rejected: it costs a round trip for requests above about 450 bytes, and a guest's ICMP error can lower the MSS further.

**Cost.** If the MTU falls in that state, the rest of the first flight waits for a tail loss probe after the confirmation.

**Test.** `tcp.TestUnconfirmedConnectionSendsOnlyAtItsFirstSequenceNumber`.
