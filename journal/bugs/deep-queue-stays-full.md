# A gateway's link stays saturated once its queue exceeds 4 s

**Found by** a run of `gentrix-reboot.yaml` with 300,000 sessions, in which one gateway machine lost 2.4 of its 4 cores ([figures](../fleet-scale.md#reboots)).

**Symptom.** 6,744 sessions stalled for over 40 s, also after the load had stopped. On one machine, two gateways with 400 users got links of 1,000 packets a second with a FIFO of 10,000, and only 300 a second for 20 s. 90 s later the queues were still full, and 375 sessions stalled.

**Cause.** A query's socket was closed after 4 s, so a later answer looked like an outage. In an outage a client polls four times a second, and starts a TCP poll every 8 s. That is several times an ordinary session's traffic.

**Fix.**

- Some polls wait for up to 128 s: the first in each 2^n seconds waits for 2^(n+2). The others wait for 1 s, so an outage holds no more sockets than before.
- Such a late answer separates the polls to that gateway by 8 s, for up to four times its latency. It starts no attempt, since the gateway gives a handshake 5 s.
- A gateway that answers datagrams late gets no TCP poll. Before, the witnesses' prompt answers hid its congestion from that rule.
- An attempt's TCP handshake gets twice the gateway's latency in addition to its 4 s, and the TLS handshake also twice the duration of the TCP handshake.

| Case, one run each | Before | After |
| --- | --- | --- |
| Both gateways slow, FIFO of 10,000 | Full after 90 s | Empty after 27 and 29 s; the last session after 60 and 56 s |
| One of four, FIFO of 30,000 | Full after 90 s | The last session after 34 s |

| Other option | Judgment |
| --- | --- |
| Intervals of twice the latency, without a limit | A queue of 100 s would delay the recovery by minutes, and so would the backlog of a frozen node. At one poll in 8 s, a client already sends less than an idle one. |
| A backoff in every silence | It breaks the promise to continue 0.5 s after an outage. |
| A longer wait for the answer to an Attach frame | Built and removed. A connection is replaced only after the answer to a later poll, which in a FIFO follows the Attach frame's. |
| One socket with a query ID in each answer | Nodes of 0.2.0 would not return the ID, and a shared socket keeps the previous source address. Not built. |

**The last sessions.** With the later fixes, the last of 400 continued after 42 and 53 s, and the last of 560 behind a FIFO of 6,000 after 28 s. One of them heard Heartbeat frames, while its upload waited for a retransmission timeout of 35 s. We let a Heartbeat frame make a connection silent if its upload had waited for 2.5 s. That did not shorten the runs, which took 51, 58 and 59 s. In the last, neither end of any client's connection waited for a timer, so its two last sessions probably waited between gateway and guest. That was not traced. The rule is undone: its independent test found that a round trip of 3 to 5 s met it too, so a healthy session sent up to six times the packets (`failures.TestKnownBugHeartbeatsHideAnUploadThatWaits`).

**A regression.** The independent test of this fix stalled a link that kept its first few packets and dropped the rest. The first poll's answer then looked like a queue of 12 s, and 8 of 60 sessions continued over 8 s after the link's return. An answer beyond 4 s that follows no late one now causes one further poll at once (`TestPollThatAnOutageHasKeptDelaysNoRecovery`).

**Left.** No client can know of a queue before its first late answer, so the polls still fill it until then. A client without UDP sees no answer after 4 s.

**Tests.** `client.TestGatewayWithADeepQueueGetsFewPolls` (960 polls before, at most 48 now) and `TestAttemptOutlastsAGrowingQueue` fail without the fix. `TestDeepQueueDelaysNoReset` and `TestPollsOfAnOutageHoldFewSockets` guard its costs.
