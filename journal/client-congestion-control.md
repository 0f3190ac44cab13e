# Congestion control of the client's recovery

## Problem

The independent test of the system's limits put hundreds of separate clients behind links with a rate and a FIFO. After an outage, a reset or a crash, they kept those links saturated, and lost sessions. Every loop took a late answer for a lost one, and its reaction cost more than the request. The earlier tests dropped packets, but delayed none.

## Decision

Each `Client` has one pacer (`client/pacer.go`), which outlasts watches and dials.

- **Latency.** A datagram's answer counts for 4 s, also after its watch. TCP handshakes and exchanges are samples too. If a SYN may have been repeated, the kernel's round trip counts [until the next answer](bugs/handshake-across-an-outage-delays-polls.md). A sample decays to zero within four times its value, and the newest counts for at least 5 s plus its value. An outage yields no sample.
- **Two timeouts.** Polls and the replacement of a silent connection also follow their own gateway's newest sample. The highest of any node [stopped them after a freeze](bugs/extended-clusters-fail-beside-others.md). The witnesses' rounds and the searches follow the newest request that has an answer, so that [one late node](bugs/restarted-witnesses-delay-a-reset.md) delays no reset. The query at the verdict's expected time never waits.
- **Lag.** Timers that are late [count as congestion](bugs/failovers-on-a-shared-core-are-lost.md).
- **Budgets** for each incarnation: eight witnesses and then one a second, and the [earlier budget](queries-on-a-shared-link.md) for TCP. That now also applies behind a proxy. Only one dial of each kind repeats its SYN.
- **No query beside a reattachment.** The gateway's first answer cancels the pending TCP queries, and postpones the witnesses by 2.5 s. A connection that is only silent gets 375 ms before the first witness, and 500 ms before the first poll.

A prototype with RFC 6298's estimator kept a stale timeout for up to 32 s, and let `Dial` exceed its timeout.

## Results

Six cores, shared with other work; clients 40 ms away. The runs are those of the last four versions, which differ little.

| Case | The link needs | 0.2.0 | Prototype | Now |
| --- | --- | --- | --- | --- |
| 760 users, outage of 5 s, gateways' links half used | 3 s | never | 12 s | 9, 9, 9 s |
| The same with a queue of 3 s | 3 s | | | 8 s |
| 300 users, outage of 5 s, one uplink | 1 s | 54 s | 8.5 s | 2.5, 2.4, 2.6 s |
| 1,000 users, the same with a queue of 200 ms | 3.2 s | | | 6.7 s |
| 1,000 users, reset by a NAT | 3.2 s | 264 lost | 3.0 to 3.5 s | 3.1, 2.0 s |
| 1,000 failovers, one uplink; from the crash | 3.3 + 4 s | 792 lost | 12.6 s | 17.2, 11.4, 11.7 s |
| 1,500 dials on the brokers' links | 10 s | never | 31 s | 20, 30, 29, 28, 29 s |

What single changes gained, in one run each:

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Cancel TCP queries at the gateway's answer, and repeat only one dial's SYN | 760 users | 14 s | 8 s |
| Take no sample from a repeated SYN, with [the upload's timer](bugs/upload-waits-for-its-retransmission-timer.md) | 300 users | 5.5 s | 2.6 s |
| 375 ms before the first witness, and no sweep without Suspected frames | Failovers | 15.1 s | 10.2 s |

**The remaining distance.** With 760 users, the first second carries 1,200 polls, 1,800 SYNs and the old connections' retransmissions, since nobody has a sample yet. The gateways' queues are then full for 3 s, and the packets that they drop cost TCP's backoff. The failovers all ask for the verdict at the same time, which takes the link for 1 s and draws retries. About a third of the first handshakes then time out.

## Dials

| Variant | 1,500 dials |
| --- | --- |
| Full jitter from 2 s, doubling | 1,399 in 60 s |
| From 12 s after a late answer | 1,498 in 60 s: second failures wait for 24 s |
| A connection gets one SYN of 1 s, as admission control | 36 s |
| The same with 500 ms | 43 s |
| Steps of 4 s, and hedges after 300 ms, 1 s or never (first limits 12, 10 and 8 s) | 30, 33 and 28 s |
| Steps of 8 s, no hedge, and an attempt that `Dial`'s timeout cuts short is no failure | 23, 20 s |
| Chosen: that with a hedge after 3 to 3.5 s | 30, 29, 28, 29 s |

Admission by the SYN was the wrong guess. The RST for an abandoned connection waits in the queue, so the broker repeats its SYN-ACK, and each draws another RST. Three abandoned connections cost more than a whole dial. Without any hedge, one silent broker after a gateway's crash could fail a `Dial`, so the slower variant stays.

Without a sign of a stampede the limit [stays at 2 s](bugs/dial-waits-after-the-brokers-return.md).

With pooled connections, 1,176 of 1,500 had reconnected after 60 s. Each idle connection sends an HTTP/2 ping every 5 s, which by arithmetic takes half of these links. Without pings it was 1,496. Only a client that uses the management API still sends them, because those calls have no other timeout.

## A zone's loss is not fixed

Six gateways have links at half of their rate. Two are lost, and a third 20 s later. The links now drain after the first loss, within about 20 s. After the second, ordinary traffic needs 893 of 1,000 packets a second on the busiest link (measured without limits). In four runs, symptoms lasted for 49 to over 60 s, against a limit of 45 s, and the last reset came after 7.5 to 17.6 s. Three runs lost no session. One lost 8 that were in transfer from the third gateway.

- The reconnects alone fill 0.7 s of a gateway's outbound queue. The heartbeats of its other sessions are then late, and their first queries precede any sample.
- A gateway whose probes are late reports 100% loss, becomes degraded, and transfers all its sessions at once, mostly to one successor. That saturates the successor. The loss of one gateway in four failed in the same way in two of three runs.
- The third gateway had begun such transfers, so its clients needed every saturated gateway's denial.

Pacing those transfers is the next thing to try. The kernel's round trip of the session's socket could give a sample before the first query; that was not measured. A DSCP for liveness messages cannot help in a FIFO.

## Cost

- After a late answer, a session can continue up to twice that latency after its network's return. That ends within 5 s plus the latency, or four times the latency.
- A lost NAT mapping is noticed 250 ms later.
- An unanswered datagram holds a descriptor for 4 s instead of 1 s.
- While the brokers' answers are late, a `Dial` waits for up to 30 s, and fails at its own timeout.

## Clients that share one core: the first attempt

5,000 users with failover share one core, and need 10 s of it. In the one complete run, on a core that other work used too, 2,506 sessions were lost and 1,767 still waited after 75 s. The clients sent 2,500 to 3,500 queries a second throughout, probably for the search after each failed handshake. The prototype lost none, and it scaled the handshakes' timeouts. That was tried, together with later hedges during the brokers' backoff. Four of four runs then did not open the 5,000 sessions in time, against none of two without. The cause was not traced, and both changes were undone. [The fix](bugs/failovers-on-a-shared-core-are-lost.md) came later.

## After the merge with the other fixes

One run each, on six cores while the machine's load was about 100: the outages of 760 and of 300 users ended after 8 and 2.5 s. The NAT's reset of 1,000 users took 11.5 s and lost two sessions. The 1,500 dials took 57 s. A gateway at its descriptor limit lost 113 of 3,470 sessions, and none without that limit.

## Second round

Five cores, while other work kept the machine's load between 55 and 160. Each figure is one run. Earlier versions of this round are in parentheses.

| Case | Goal | Result |
| --- | --- | --- |
| 760 users, outage of 5 s | 6 s | 7 s (7, 8 s) |
| 300 users, outage of 5 s, one uplink | 3 s | 2.5 s (2.5 s) |
| 1,000 users, reset by a NAT | None lost, 3.5 s | None lost, 3.0 s (3.0 s) |
| 1,000 failovers, one uplink | 11 s | None lost, 9.6 s (9.6 s) |
| 5,000 failovers, one core | None lost | None lost, 27 and 32 s ([earlier](bugs/failovers-on-a-shared-core-are-lost.md)) |
| 1,500 dials, fresh connections | 20 s | 27 s (27, 23 s) |
| The same with a queue of 200 ms | | (17 s) |
| 1,500 dials, pooled connections | 20 s | 29 s (60, 48, 46, 30 s) |
| 3,470 sessions, reset at a descriptor limit | None lost | None lost, 6.2 s (7.8, 7.8, 5.4 s) |

What single changes gained, in one run each:

| Change | Case | Before | After |
| --- | --- | --- | --- |
| No pings on idle pooled connections | 1,500 pooled dials | 1,176 in 60 s | All in 60 s |
| During a backoff, prefer a broker with a pooled connection | The same | 60 s | 48 s |
| During a stampede, no immediate repeat on new connections | The same | 48 s | 46 s |
| Up to four datagrams in a backoff, whose prompt answer ends it | The same | 46 s | 30 s |
| The same | 1,500 fresh dials | 27 s | 23 s, but 27 s in a later run |
| Repeat a refused reattachment at the gateway's delay, without a poll | 3,470 sessions at a descriptor limit | 7.8, 7.8 s | 5.4 s |

The tests are `TestOnlyManagementConnectionsSendPings`, `TestStampedeReusesAPooledConnection`, `TestOnlyAPromptProbeEndsTheBackoff` and `TestRefusedReattachmentIsRepeatedAfterItsRetryDelay`. The third change has none.

**The remaining distance of the dials.** The first requests arrive at 500 a second, and the links serve 150. The queues are full within seconds, and stay so for about 12 s. Fresh dials then complete at about 100 a second at best, since the kernels repeat SYNs and segments that are only queued. Pooled ones complete almost none from the 10th to the 20th second: their handshakes outlast their requests, and each failure leaves up to two. Once the queues have drained, the rest take about 5 s.

A probe before the first request would keep the queue short, by arithmetic for 17 s in total. It was not built. A probe that ends a wait can only shorten a dial. One that starts a wait would fail dials behind a user's own long queue, and on busy cores.

**The remaining distance of the outage** is as above: the 1,700 queries and 1,400 SYNs a second in the first seconds precede any sample, and the links drop 3,200 packets a second. The script samples once a second.

## Third round

The changes are [polls that see a deep queue](bugs/deep-queue-stays-full.md), [a stored backoff](bugs/backoff-ends-with-its-process.md) and [four prompt rounds](bugs/latency-sample-delays-a-reset.md). Six cores, while the machine's load was between 55 and 510.

| Case | Before | With the polls | With all |
| --- | --- | --- | --- |
| 760 users, outage of 5 s | 8, 11, 20 s | 6, 8, 9 s | 12, 8, 8 s; with two prompt rounds 11 and 21 s |

The run of 12 s had a gateway that became degraded during the recovery, and moved its sessions over the full links.

Two later versions had one run of each case:

| Case | Goal | Result |
| --- | --- | --- |
| 760 users, outage of 5 s | 6 s | 8, 7 s |
| 300 users, outage of 5 s, one uplink | 3 s | 2.5, 2.5 s |
| 1,000 users, reset by a NAT | None lost, 3.5 s | None lost, 3.5, 2.5 s |
| 1,000 failovers, one uplink | 11 s | None lost, 11.6, 9.7 s |
| 5,000 failovers, one core | None lost | None lost, 21 s (one earlier version) |
| 1,500 dials, fresh connections | 20 s | 23 s (the first version only) |
| A zone's loss, and a further gateway's | 45 s | 49 and 50 s (two earlier versions). No session of a live gateway was lost in the first, and all resets took under 4.5 s. |
