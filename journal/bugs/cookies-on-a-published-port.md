# A full SYN queue on a published port repeats, shortens or hangs streams

**Found by** the independent test of the clients, with 5,000 half-open connections on one port, and with a burst of 12,000 at a round trip of 100 ms. 0.2.0 has the same code.

| Symptom | Cause |
| --- | --- |
| The guest read 100 requests 500 times. | The gateway's RST was lost, and each retransmission matched the cookie again. |
| On Linux 6.1, the guest read `00 units` for `100 units`, and both ends got EOF. | The first segment, of one byte, was lost. The next one matched the cookie with another MSS ([the same on the guest's side](probe-shifts-cookie-stream.md)). |
| Thousands of clients were connected, and got neither a greeting nor a reset. | Their ACK was dropped at the full accept queue, and a cookie has no state that repeats the SYN-ACK. |

The backlog is 4,096, so the kernel uses cookies long before the gate counts a flood.

**Fix.** `TCP_SAVE_SYN` tells the two kinds of socket apart, since one from a cookie has no SYN. For such a socket the gateway reads the initial sequence number in repair mode. It resets the connection if that is one to three above the released SYN's, or if it has seen the same connection before. A handshake that stays pending gets a tickle after 7, 8 and 9 s, and the client's answer completes it.

The first version sent them after 1, 2, 4 and 8 s. The independent test of this fix showed that the answer of a client with unacknowledged data does not match the cookie, so 100 of 100 were reset after an outage of 3.7 s. Such a client now retransmits first, unless its outage lasts for about 6 to 10 s.

| Rejected | Why |
| --- | --- |
| Release no more SYNs than the backlog holds | 4,096 forged SYNs in 10 s would close a port, or start the bypass and its cookies. |
| A larger backlog | `net.core.somaxconn` caps it. |
| Refuse each connection without a pending handshake | A repeated SYN leaves a second one. Upgrades, floods and slow clients give connections without any. |

**Cost.** One system call for each connection, about 3 MB, and up to three more packets for a forged SYN. The time was not measured.

**What remains.** During the bypass of a flood the gateway sees no SYN, so Linux 6.1 can still drop first bytes, as on any server. A shifted cookie differs from a true one only in its MSS, and each of the four values is some client's. The tables keep 65,536 to 131,072 connections each. An upgrade in place passes on the table of connections, after the quarter of a second in which both processes accept. `public.TestSuccessorRefusesACookieOfItsPredecessor` checks that.

No time of the tickle is safe, because a client whose request was lost and one that waits for a greeting have shown the same packets, and an outage can end just before it. These ways to end that reset were examined, and none was built:

| Option | Why not |
| --- | --- |
| Repeat the SYN, so that the kernel repeats its SYN-ACK | A connected client answers that like the tickle. |
| Drop the wrong answers in the listener's filter | It would need each client's sequence number. A classic filter has room for some hundred, and an eBPF map needs a further capability. |
| Precede the tickle with ICMP errors, which make Linux retransmit first | It helps only Linux, fails clients with `IP_RECVERR`, and multiplies the packets for a forged SYN. |
| No tickle | Thousands of clients hang without a reset. |

**Tests.** `published.TestConnectionsFromSYNCookies` and `public.TestCookieMustBeginAtItsSYNAndComeOnce`. The lost first byte needs Linux 6.1. There the tester's script found no wrong stream among 600 after the fix, in one run.
