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

The engine sends one SACK for each batch that it reads. Traces at 2% loss showed gVisor guests waiting for their 200 ms timer after such an ACK. An immediate ACK for each segment gave 726 guest timeouts against 941, in one run each on a heavily loaded machine. That does not resolve a difference, and it was not adopted.
