# One limit for each tenant on a saturated link (reverted)

**The limit is not in the product.** It is commits e2247a8c, 24e52b96, 14dcbd06, 3e266e89 and 81d4a1a5, and [the last section](#why-it-was-reverted) says why they were undone. The fixes for a zone's loss remain. Its last two rows were measured with the limit.

## Problem

The independent test of the system's limits saturated gateway links in two ways: with one tenant's downloads, and with the reconnects after a zone's loss. Nothing scheduled a whole link. Unless noted, each figure is one run on five cores of a busy machine, with HTB and a FIFO as the link. "Before" is 6c02e495.

## Downloads

The link has 50 Mbit/s and queues of 100 ms, and carries at most 42 Mbit/s of payload. An echo needs 0.04 s through empty queues and 0.44 s through full ones. One tenant has 100 shells and a download of 1 MB/s, which is below its fair share. Another starts 400 downloads in 10 s.

| Option | Verdict |
| --- | --- |
| A window for the sum of the guests' open windows | Rejected on paper: idle guests never return a grant (`path-window.md`). |
| One rate with a shared round robin | Rejected on paper: it needs one queue for all loops. |
| The same limit for each tenant, controlled by the delay | Chosen. It is max-min fair, and a light tenant never waits. |
| Loss alone as the signal | Rejected on paper: a guest can feign it, and random loss would lower the limit for good. |

| Version, cumulative | Longest echo: first 5 s; later | The download's longest wait | Payload, Mbit/s |
| --- | --- | --- | --- |
| Before | 0.8; 3.2 s | 19.8 s | 42 |
| The limit, from a delay of 50 ms | 0.68, 0.62; 0.59, 0.22 s | 2.6, 0.9 s | 40 to 44 |
| Also from 5 ms with loss, small initial windows, and decreases from the measured traffic | 0.28; 0.13 s | 0.2 s | 40 |
| With faster decreases and increases, three runs | 0.28, 0.45, 0.3; 0.20, 0.19, at most 0.3 s | 0.2 s | 40 |

| Variant | First version, on saturated cores | With the third row's changes |
| --- | --- | --- |
| 15 Mbit/s: new connections' initial windows alone need 21 | 10.9 s | 0.47 s, with equal shares |
| Queues of 10 ms | 21.8 s | 0.35 s |
| Queues of 1 s | 0.8 s | 0.48 s |
| 18 hosts | Before: 2.1 s, and the download waits 12 s | 0.53 s, and 0.2 s |

The longest echo is one retransmission in the first second, in which windows that are already open fill the queue. Retracting them was not tried.

Wrong guesses:

- **That the limit may only fall during a queue.** One short epoch set it to 64 kB/s, and it needed 4 s to recover. Each decrease now starts from the traffic.
- **That sent bytes measure an upload.** They include the excess, so a decrease left it above the link. Acknowledged bytes count instead.
- **That two segments can always pass.** In simulation, 40 streams that wrote one segment at a time were never limited.
- **That shaping and degradation are independent.** The limit removed the queue of a link of 6 Mbit/s before the probes showed it, and its sessions stayed: in 3 of 3 runs with four downloads, and for a minute in 1 of 5 with twenty. A pause after 2.5 s did not help, probably because BBR had found the rate by then. A gateway with healthy peers now shapes only from the traffic that a working link carries.
- **That a link with a queue needs no probe bursts.** Without them and without the limit, the four downloads moved after 20 s in one run and not within 50 s in another. Bursts now stop only if a peer has a queue too. Twenty downloads then finished in 9 to 12 s in six runs. **Four still move late or not at all:** after 23 s and not within 100 s, against 9 to 11 s in three runs before. The cause is not traced. One sample showed a queue of about 100 ms there, so the sessions are slow and do not stall.

A longer route looks like a queue, so an episode is an experiment that ends if less traffic does not lower the delay. In `TestLongerRouteCostsLittleTraffic`, streams fall less than 1.5 s behind. A floor of half the traffic for every delay made that over 2 s. No real route was changed.

## A link with 70% of the needed packet rate

A sixtieth of `gentrix.yaml` with 40 hosts needs 11,000 packets a second out for 5.9 MB/s, and 12,000 to 13,000 in its last third. The link has 7,700 and a queue of 30,000 packets. In proportion, it would carry 4.1 MB/s, so the goal of 80% is 3.3.

| Version | Goodput, MB/s | Interactive frames, ms: median; p99; maximum | Longest stall after a resume; connect p99, ms |
| --- | --- | --- | --- |
| Before | 2.88 | 413; 4,097; 9,690 | 462; 3,348 |
| The limit on top of pacing | 2.26 | 324; 7,214; 20,255 | 499; 2,932 |
| The limit instead of pacing | 2.06, collapses | 656; 9,173; 16,542 | 4,444; 10,182 |
| Pacing only merges messages, and a backlog follows the limit | 2.12, collapses | 655; 8,951; 16,685 | 2,857; 7,862 |
| A paced flow's turn on the link is a whole paced turn | 2.57 | 164; 4,670; 21,903 | 228; 1,425 |
| That, with faster decreases and increases: chosen | 2.66 | 144; 4,056; 19,447 | 168; 1,092 |

**The goal is missed, and goodput and the slowest frame are worse than before.** By estimate, small messages, their ACKs and heartbeats are 6,500 of the 7,700 packets, and no window holds them back. Only pacing merges them, from a delay of 50 ms on, so the queue stays at 60 to 130 ms and the limit keeps pressing on bulk traffic. The slowest frames are probably the database responses of up to 250 kB in tenants that also have a transfer. Both attempts to take transfers out of pacing collapsed the link, so pacing still slows a fast transfer on such a link. Merging at the limit's own delay is the next thing to try.

## Bursts within open windows are not fixed

`TestKnownBugSaturatedGatewayLinkStallsSessions` and `TestKnownBugBacklogSaturatesAReturningHostsLink` still show their bugs. In both, 200 guests each send 10 kB within a window that they already have. That is 1,600 packets, or 16 s of their link, and in the first test they are all queued before any receipt can return. The gateway's only means would be a window of a segment or two for every idle session, which costs each response a round trip on an unloaded network. A fix needs the agent to queue its guests' packets behind a window of its own. That was not built.

## A zone's loss

Six gateways have links of 1,000 packets a second with queues of 1 s, at half of that rate. Two are lost, and a third 20 s later. Ordinary traffic then needs about 890. A new session takes about 14 packets, so the last 290 reconnects need 4,000 of a spare rate that falls from 750 to 330 a second: about 8 s, after a verdict of 4 s. The earliest end is thus about 32 s after the first loss. The [bug's entry](bugs/saturated-survivors-transfer-onto-each-other.md) has the causes.

| Version | Last symptom, s | Last reset of a client; of a guest, s | A gateway became degraded |
| --- | --- | --- | --- |
| Before | over 60, over 60 | 20.1, 17.4; 8.1, 4.0 | Yes |
| No probe bursts on a queue, alone | over 60 | 24.9; 5.9 | Yes |
| That, and no comparison with a recently saturated peer | 51 | 5.0; 3.3 | No |
| Those, and no repeated ACKs | 44, 44, 43 | 5.4, 5.3, 4.8; at most 3.4 | No |
| All changes, with the client's of the same time | 49, 39, 51 | 4.9, 6.5, 4.6; at most 3.3 | No |
| Bursts stop only if a peer has a queue too: chosen | 51, 48 | 4.6, 4.9; at most 3.3 | No |

No session of a live gateway ended in any of these runs. In the run that was read, the first loss now stalls no session. One gateway's loss in four passed three of three runs both before and after, with resets within 4.6 and 4.3 s.

**Clients' resets miss 5 s on nearly full links.** With 1,300 users on four gateways, ordinary traffic needs about all of the three remaining links. No session was lost, the guests were reset after 3.4 s and the last client after 6.5 s. An idle client needs 4.3 s on an empty link. Its queries alone exceed the witnesses' spare rate, and a FIFO that the gateway does not own lets no answer pass them. After the third loss, about 40% of a link's input is the queries and handshakes of clients whose heartbeats are late.

Rejected on paper: refusing or holding new handshakes on a queue. A client then tries three gateways, which costs as many packets as one session, and brokers would learn of it only after the burst. Pacing a degraded gateway's transfers was not needed, and would slow the escape from a real fault.

## Cost without saturation

An unshaped path adds a few comparisons for each packet. In two alternating pairs of `make bench`, round trips per CPU-second were 22,359 and 22,622 before, and 21,721 and 23,767 after. A download had 4.06 and 4.72 Gbit/s before, and 4.45 and 4.89 after. A shaped path takes one lock of the gateway for each segment, which was not measured on a fast link.

## Why it was reverted

It broke the main promise on a link that was not saturated. A hot VM's longest stall, on a path with 3 ms of delay and 2 ms of jitter, rose from 0.81 s to 12.1 s, and was 0.75 s with only the start of episodes disabled. On an idle machine it was 5.4 s, 5.1 s and without end. One [run at full size](fleet-scale.md#seventh-series) had a hot VM's answers wait 41 s, which may be the same.

Reordering counted as loss, and three late receipts began an episode. One late epoch at a resume then took the rate from traffic that the applications limited, and the episode never ended. Only a few dozen sessions stalled, always toward the client. So a flow that waits for a window update and has no turn (`IsBacklogOptional`) is a further suspect. The limit also doubled the slowest frame at 70% of the packet rate.

Another attempt should start from those commits, with that hot VM as its first test ([hot-vm-resume.md](hot-vm-resume.md)).
