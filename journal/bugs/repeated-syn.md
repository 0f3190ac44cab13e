# With delay, handshakes with a busy listener hung or lost their options

**Found by** the independent test of streams.

**Symptoms.** With a delay of 50 ms and a backlog of 5, about 1% of the sessions got no greeting and were reset after 62 s. With 80 ms and loss, some downloads then ran at 2 kB/s for good.

**Causes.** The gateway repeated its SYN after 50 to 100 ms, whatever the path's round trip. The first SYN got a cookie and the second a request socket with another sequence number, which shadowed the cookie that the gateway acknowledged. And the agent kept a copy of the SYN-ACK, so it cleared the timestamp echo of a late ACK, in which Linux keeps a cookie's window scale and SACK flag.

**Fix.** A SYN waits for twice the path's round trip. The agent copies no SYN-ACK.

**Rejected.** Answering the second SYN-ACK with a RST: it would also match a socket that the cookie has already established.

**Cost.** A lost SYN-ACK waits for the gateway's next SYN, and a lost SYN on a long path for two round trips.

**A later SYN-ACK**, as after a sudden rise of the delay, still split the handshake. An unconfirmed connection now also acknowledges and probes up to three other initial sequence numbers, and takes the one that the guest's next segment continues. Data goes to one number at a time, so two sockets cannot both read it. Simply taking the newest SYN-ACK was rejected: the two can arrive in either order.

**Tests.** `TestSYNIsNotRepeatedWithinTheRoundTrip`, `TestSYNACKKeepsItsTimestamp` and, with a Linux listener, `tcp.TestHandshakeWithTwoInitialSequenceNumbers`.
