# With delay, handshakes with a busy listener hung or lost their options

**Found by** the independent test of streams.

**Symptoms.** With a delay of 50 ms and a backlog of 5, about 1% of the sessions got no greeting and were reset after 62 s. With 80 ms and loss, some downloads then ran at 2 kB/s for good.

**Causes.** The gateway repeated its SYN after 50 to 100 ms, whatever the path's round trip. The first SYN got a cookie and the second a request socket with another sequence number, which shadowed the cookie that the gateway acknowledged. And the agent kept a copy of the SYN-ACK, so it cleared the timestamp echo of a late ACK, in which Linux keeps a cookie's window scale and SACK flag.

**Fix.** A SYN waits for twice the path's round trip. The agent copies no SYN-ACK.

**Rejected.** Answering the second SYN-ACK with a RST: it would also match a socket that the cookie has already established.

**Cost.** A lost SYN-ACK waits for the gateway's next SYN, and a lost SYN on a long path for two round trips.

**Still open.** A SYN-ACK that is later than that, as after a sudden rise of the delay, can still split a handshake. Closing that needs a connection that acknowledges both sequence numbers, and lets the guest's next segment choose.

**Tests.** `TestSYNIsNotRepeatedWithinTheRoundTrip` and `TestSYNACKKeepsItsTimestamp`.
