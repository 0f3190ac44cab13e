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
