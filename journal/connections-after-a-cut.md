# Connections that did not end after a gateway's loss or a cut

## Problem

The [runs at the customer's size](fleet-scale.md) left two guest connections open without a session, and two downloads unfinished. Their records
were not kept. So the faults were sought with a small workload that makes rare states common: 1,200 sessions that live for 1 to 8 s, 100 VMs with
1,200 migrations a minute, 1% loss, a killed gateway, and two of seven hosts cut off for 10 s, with 25% loss around the cut's end. Each guest printed the
state of what remained, and a capture gave that connection's packets.

Its first runs left 6, 9, 3, 6 and 3 connections. There were three causes. The first two fit the large runs, where no gateway had a
session. After the first and the third were fixed, four runs left 0, 0, 0 and 1, which showed the second. A variant with duplicates and guests
that push data then left 5, 5, 2 and 1, from two gaps in the first fix. With those closed, the same four seeds left none.

## A handshake that the gateway did not finish

A guest in SYN-RECEIVED answers a tickle ACK with a RST, because the acknowledgment number is wrong, and keeps the connection. The agent took that RST as the
confirmation and forgot the entry. Linux and gVisor both do that. No application has such a connection, and the guest's SYN-ACK timer ends it.

The exact RST needs the SYN's sequence number, for which the handoff's record has no room. A flag fits: until the guest sends or acknowledges data, a dead
connection gets the tickle SYN that already exists for firewalls, and its answer states the number. The first version cleared the flag at any segment without
a SYN, but a guest in SYN-RECEIVED also sends bare ACKs. The state file does not have the flag, so after an agent's restart the guest's timer remains.

A live gateway made the same mistake when it gave up a handshake with a cut-off host. It knows its SYN, so it now sends the exact RST before each tickle.

With reordering and a lost gateway machine, four more seeds left 0, 2, 0 and 0. A forwarded duplicate of the SYN had reached the listener after the connection's end,
and the gateway's TIME-WAIT answered each SYN-ACK with an ACK. It now answers with a RST, and the four seeds leave none. Two of the earlier runs also had attempts that took over 10 s. One that was
looked at failed after 12 s, of which 7 s went to the lost gateway. That was left.

## A FIN that the gateway did not acknowledge

A handoff omits connections that have had both FINs for 2 s, and a sweep removes them. If the gateway died before it acknowledged the guest's FIN, the guest
retransmitted that until its own timeout. An entry now stays while the guest's FIN, or a retransmission after it, is newer than the gateway's last packet.
Comparing acknowledgment numbers would be exact, but needs a lookup for every packet instead of for every run of them.

## A copy that kept the guest from retransmitting

This one was worse: **the session hung, with a live gateway and a working network.** A guest sent data and its FIN. The data was lost before the agent had
started to copy, and the FIN was copied. The gateway reports no FIN in a SACK block, so the agent repeated it every 500 ms, and the gateway answered each
with a duplicate ACK. gVisor restarts its probe timer at every ACK, and that timer was 1 s, so it never expired. Linux restarts it only for an ACK with news.

Dropping the copy would also end that, but would lose it for after the repair. The agent now suspends a connection's copies while the gateway's answer to a
retransmission asks, without a SACK block, for a segment before them.

## Downloads at two segments for each timeout

The cause is in gVisor. After a timeout it retransmits the first segment, whose ACK makes RACK mark all older ones as lost. RACK then starts a fast recovery,
which RFC 6675, section 5.1, forbids until that flight is acknowledged. Its count of segments in flight ignores RACK's marks, so it stays far above the
congestion window, and nothing is sent until the next timeout.

| Option | Verdict |
| --- | --- |
| The gateway lowers that count | Only an ACK or a SACK block for bytes that it does not have would. |
| The gateway echoes an older timestamp, so that RACK ignores the ACK | The guest would take the outage as a round trip. |
| The agent has copies of the flight | It copies only after a sign of loss, and at most 128 segments. |
| Guests without RACK | Not Linux's default, which the workloads ask for. |
| The simulated guest suspends RACK until the timeout's flight is acknowledged | Chosen |

Only the last was built. With 30 downloads of 550 KB/s, two of five hosts cut off for 7 s and 25% loss around the cut's end, three seeds counted 13, 13 and 8 leaked
sessions before, and none after. Twelve such downloads from a Linux guest, with Reno and CUBIC, all ended on schedule. A real gVisor guest still has the fault.

Six of those runs at once on 4 CPUs left sessions unfinished with and without the change. They were not traced.
