# No payload has the numbers of a SYN cookie

## Problem

A listener with SYN cookies opens a socket for every segment with the handshake's numbers, for two minutes. The gateway's first payload had those numbers, on purpose: it also completed a handshake whose last ACK a full accept queue had dropped. So if a server read a request and aborted, and nobody saw the RST, a retransmission opened a second socket. The server [read 2 to 5 of 35,000 requests twice](bugs/cookie-request-before-unread-abort.md) across restarts of its agent.

Three repairs in the agent had each left a narrower case: a record of the abort, that record in handoffs, and the rewriting of retransmissions. The last one also [corrupted an upload](bugs/zeros-after-sequence-wrap.md) at first. The agent cannot finish this, because at the decisive instant an aborted socket and a full accept queue look the same to it.

## Options

| Option | Result |
| --- | --- |
| More records in the agent | Rejected, as above. |
| Send no payload until the guest has answered a probe | Not enough. The retransmission of the first payload still matches the cookie, and a prototype repeated the request on Linux 6.1 and 7.3. |
| Begin each matching segment up to 15 bytes earlier, which a socket trims and a listener resets | Not enough. A session behind a full accept queue would be reset. |
| Both | Chosen. |

The gateway probes with the handshake's ACK. Probing at the first write broke three tests in the prototype.

## The design

- **Every copy of the handshake's ACK has a probe behind it,** until the guest answers. The prototype had a second timer for the probe, and a path without space sent the ACK twice. The ACK's own repeats (20 ms, 40 ms, then half of the age) are enough.
- **A request socket's answer counts,** or `TCP_DEFER_ACCEPT` would stall. It does not show a socket, so the ACK is still repeated, but only while no data is in flight. Before, a repeated ACK with data in flight had the handshake's sequence number, which would have opened the second socket by itself.
- **A D-SACK block in the answer shows a socket.** That ends the 25 to 50 bare ACKs of a silent session's first minute. It also gives [a guest's first bytes](bugs/first-bytes-get-no-repair.md) the timer repair, unless the guest sends no such blocks.
- **A RST for the probe repeats the handshake,** with another initial sequence number. The prototype did so at once, 32 times. A burst that overflows an accept queue would then return as a burst, and could use up its attempts in milliseconds. The delay now doubles from 5 to 500 ms, differs between connections, and allows 64 handshakes in at least 15 s.
- **The range comes from the acknowledgment number that the packet carries.** In a restart, data has an old one and the probe the current one. The prototype missed that the restart's probe has a payload too, two or three bytes before SND.UNA. That is inside the range, and it is sent exactly after the outages that hide an abort. Keepalives and window probes also matched. All probes now pass through `emitProbe`.
- **Only a segment that would begin inside the range moves.** The prototype split every flight that crossed the range.

The rule does not end after two minutes, because a paused guest's clock may stand still. Linux 6.1 checks only the difference of the two numbers, so it applies wherever both directions have carried about as many bytes: an echo's requests each carry eight old bytes.

## Reordering

An independent check opened bursts of 90 sessions to guests with an accept queue of 3, through two migrations, with 5% loss, 20% duplication and 20% of the datagrams 30 ms late. Three quarters of the guests had a stateful firewall. Gateways of 19bcf43 lost none of 1,440 sessions. The design above lost 46 of 2,880, and none without the faults. No byte was wrong or read twice.

| Cause | Repair |
| --- | --- |
| A probe overtook the ACK and was refused. That RST arrived after the socket's answer to the next probe, and ended the session. | For 10 s, while the guest has sent no byte, a RST without the ACK flag only causes a probe that acknowledges RCV.NXT-1. The RST for that probe is new, and ends the session. |
| The late ACK of a refused handshake opened a socket just before the next handshake's ACK. That socket answered every probe with its own numbers, and the session hung. | Such an answer repeats the handshake, whose SYN gets that socket reset. |
| The late SYN of a refused handshake made the guest's netfilter track that one again. | The agent drops it. |

The first two repairs left 2 of 2,880 sessions, and all three 3 of 8,640, each a hang behind a firewall. In the one capture of that kind, the RST for a late SYN-ACK and a duplicate of the SYN had returned netfilter to SYN_SENT, where it dropped every ACK and probe. Repeating the handshake after some unanswered probes would end that, but would also reset the socket of a guest that is only slow. [handshake-order.md](handshake-order.md) has the later repair.

Giving the first probe its own acknowledgment number would need no timer. By Linux's source, a request socket then answers with a RST, so `TCP_DEFER_ACCEPT` would never connect.

For about 3% of these sessions, the server first accepted a connection that was reset before its first byte: the ACK had arrived after its refused probe.

## What the agent keeps

`GetCookieRange`, `AvoidSequenceRange` and `TrackAcknowledgment` are gone, and with them two lookups for each packet and one record in the state file for each connection. The records of ended connections stay, for duplicates that the network makes.

The first plan was to widen `IsLateDuplicate` to the earlier sequence number of the first payload. But only the handshake's ACK can still open a socket. The agent let that pass after a gateway's RST, because a tickle once had the same numbers. [None does any more](bugs/probe-matches-a-cookie.md), so the agent drops it, and the range stays. That also covers a request that follows a greeting, which a wider range would not.

## Cost

One client opens sessions in turn to a Linux guest, writes 64 bytes and reads their echo. The cluster had three cores on a busy machine. The table has the medians of four alternating runs, of 400 sessions without a delay and 40 with one.

| | Before | After |
| --- | --- | --- |
| Loopback: `Dial` to the first reply | 2.2, 3.2, 3.2, 4.6 ms | 2.5, 2.9, 3.3, 3.6 ms |
| The part after `Dial` has returned | 0.29 to 0.49 ms | 0.29 to 0.39 ms |
| Tunnel packets for each session | 7.3 to 8.0 | 9.8 to 10.2 |
| Tunnel packets for each later echo | 2.15 to 2.23 | 2.17 to 2.26 |
| 2 ms each way between gateway and host: `Dial` to the first reply | 13.4 to 14.4 ms | 15.9 to 17.9 ms |
| The part after `Dial` has returned | 5.5 to 5.6 ms | 9.3 to 9.9 ms |

The probe's round trip overlaps the one from the gateway to the client and back. So the first reply is later by the amount by which the host is farther away than the client: nothing on loopback, and one whole round trip for a client beside the gateway. A first message of several segments already waited that round trip after its first segment.

A full accept queue costs more than before, since a refused session needs a new SYN, which that queue also drops. In three alternating runs of the benchmark's `accept_backlog`, the request p99 rose from 539 to 568 ms to 710 to 752 ms. No dial failed.

## Rolling upgrade

The usual order, gateways before hosts, has the smaller gap.

| Between the steps | What holds |
| --- | --- |
| New gateway, older agent | The rule holds. The agent's rewriting leaves the moved segments alone, since it starts seven numbers before the stream. But after a gateway's RST, that agent recognizes neither a duplicate of the handshake's ACK nor one of the moved request. A network that repeats both then repeats the request. |
| Older gateway, new agent | The records hold, and the rewriting is missing. A request is read again if the gateway has missed its ACK and no agent has read the guest's abort. |

## Limits

A listener without state cannot tell an ACK from its duplicate. If the agent lacks the record, a network that repeats both the handshake's ACK and the request repeats the request. No choice of numbers helps: the guest's state is the same as before the first copies, which had to be accepted. The agent cannot drop each connection that begins without a SYN either, since that is how it relearns one.

On Linux 6.1, a bare ACK or FIN can match anywhere in the stream, and open a socket after an abort that no agent has read. That socket begins at SND.NXT, so it gets only later bytes. This one is a choice and no proof: Linux would also accept each such ACK in a segment of old bytes.

b2fab005 tried that for ACKs and FINs, and the next commit reverts it. No bare segment matched in the scripted echo any more. But for 20 echoes of 20 bytes, 300 ms apart, a Linux guest sent 59 packets instead of 20, in both of two runs. And with a gVisor guest, `tcp.TestHalfClosedGuestReadsLateDataOnce` made no progress for 3 minutes. The exchange that precedes a late FIN would serve both kinds of guest, but costs a round trip for each such ACK, and the socket can still end within it. `tcp.TestKnownBugBareAckAndFinMatchACookie` shows the numbers. It does not run that kernel.

A handoff has only the newest 2,048 records of each gateway. 968bfcc2 raised that to 32,704, which delivered no duplicate in `datapath.TestKnownBugHandoffOmitsOldRecords`, and the next commit reverts it. The table has three runs for a guest with 30,000 ended connections from each of four gateways, which is 800 connections a second. Both steps are part of the guest's pause.

| Limit | Size | Encoding | Decoding |
| --- | --- | --- | --- |
| 2,048 | 147 kB | 4.0, 4.6, 4.8 ms | 1.4, 2.5, 2.1 ms |
| 32,704 | 2.16 MB | 33, 24, 27 ms | 41, 51, 53 ms |

So every migration of a busy guest would pause about 70 ms longer, for a fault that needs SYN cookies and two late duplicates. libvirt's handoff would not gain at all, since its burst of datagrams holds 5,120 records, and neither would an agent that has lost its file.

## Tests

`tcp.TestRequestIsReadOnceAfterAnUnseenAbort` has a real listener. `tcp.TestNoPayloadMatchesACookie`, `tcp.TestNoPayloadOfARestartMatchesACookie` and `tcp.FuzzConn` check the numbers of every packet, and `confirmation_test.go` the probe. Scripted tests of other subjects start with numbers far from the cookie's.
