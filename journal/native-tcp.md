# Our own TCP for the guest leg

## Problem

gVisor's TCP cannot be told that its peer was paused. The netstack engine works around that with a second copy of every unacknowledged packet, and runs on gVisor's goroutines. [baseline.md](baseline.md) has the cost. The choices below were reasoned; the figures are from tests and traces.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Loss detection | A SACK scoreboard with duplicate-ACK counting; RACK-TLP | RACK-TLP, because most flights are one or two segments, which duplicate ACKs never recover. Without SACK it counts duplicates. |
| Send records | One for each segment; one for each burst, split at SACK edges | Bursts. An idle connection keeps at most four records. |
| Order of transmissions | Send time; a counter | A counter, because everything in one iteration of the loop has the same time. |
| Timers | A heap; a linked wheel; a wheel without cancellation | No cancellation: a keystroke moves a deadline and touches no other connection. The price is one idle visit after a burst. |
| A resume | Treat it as a timeout; keep the congestion window | Keep it. The packets were lost to the pause. |
| Delayed ACKs | Always; never; only while the gateway answers within 40 ms | The last, as in Linux. Always would stall a guest that uses Nagle's algorithm. |
| Receive window | Its own tuning; the session's credit | The session's, so one rule sizes all windows. |

The guest's timers are not ours, so an ACK whose loss would leave the guest waiting is repeated: after the handshake, after a resume and after a zero window.

## What the first tests missed

The conformance suite against Linux and gVisor passed at its first run, and the system still had three stalls under loss ([stream-deadlocks.md](stream-deadlocks.md)) and a collapse under overload ([receive-livelock.md](receive-livelock.md)). One was above the engine, and the others needed a particular packet to be lost, or thousands of connections.

## One ACK for a batch of out-of-order segments

At first the engine sent one SACK for each batch that it read. Traces at 2% loss showed gVisor guests waiting for their 200 ms timer after such an ACK. It now answers each out-of-order segment at once, as RFC 5681 recommends. With 500 request sessions and 16 downloads at 1% loss, three seeds, guest timeouts fell from 504, 506 and 469 to 363, 359 and 351. The latency p99 did not change (377 to 486 ms in both).

## A guest that has retracted its window

`scenarios.TestBlockedSessionsStayWithinTheMemoryBudget` once left a download without a byte for 30 s. Reading from all 200 transfers instead of 4 reproduced that in 2 of 19 runs.

- Wrong guess: the memory account withheld the guest's window. A capture in the guest showed a window of 512 KiB in every segment of the gateway, while `ss` showed the guest in its persist state.
- The guest's program did not read, and its kernel had dropped two segments inside its window (`TCPRcvQDrop` 2) and then advertised zero. It processes a segment's ACK before it drops the data, so SND.WL1 was presumably the second segment's sequence number. The gateway's retransmissions and ACKs carry the first one's, and their windows were ignored as old. Only new data of the guest would end that, and it could send none. A program that writes before it reads again hangs for good.
- Each retransmission into a zero window is now followed by a bare ACK at SND.NXT. A guest that does not accept it answers with an ACK. The wait is at most one retransmission interval, 500 ms.

`TestGuestThatRetractedItsWindowKeepsSending` shrinks the guest's receive buffer to force the drops. It hung without the ACK, and passes with it.
