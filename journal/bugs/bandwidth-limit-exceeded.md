# Short or many sessions exceed `--max-mbit`

**Found by** the independent test of tenants and access. One client with sessions of 50 kB through eight gateways got 24 to 30 Mbit/s of 10. Four clients with sessions of 1,000 bytes got 8 to 11 of 1. The third case, over 200 busy sessions for each Mbit/s, was known from the design.

**Cause.** A session sends first and waits afterwards, and three things let it skip the wait.

| Cause | Fix |
| --- | --- |
| A new session had no position, and ended before its first wait. | It starts at the end of the pacer's bytes. Its handshake with the guest does not wait. |
| The arbiter forgot a gateway without sessions, which covered its debt at the whole rate while another gateway sent. | Such a gateway demands the rate that covers its debt in 250 ms, gets no more, and stays in the division. Its next session returns to the last share, so an outage of the control plane cannot leave it the small one. |
| A wait ends after 5 s, and a turn had at least 1 KiB or two segments. | From a wait of 2.5 s on, the least turn shrinks to one byte. An upload then sends one partial segment. |

**Options.** The figures are parts of the limit in the test's model, for one client through eight gateways, with immediate answers of the arbiter.

| Option | 10 kB | 50 kB | 200 kB |
| --- | --- | --- | --- |
| The debt in 250 ms (chosen) | 0.95 | 0.95 | 0.94 |
| The debt at any rate that is free at that moment | 2.67 | 1.32 | 1.01 |
| The same, with a demand for 60 ms | 0.57 | 0.39 | 0.61 |

Keeping the last sampled demand was rejected on paper: it is 1 after any wait, and would give the next gateway 1/256 until its next sample.

**Cost.** With answers after 1 to 10 ms, the model's 15 loads get 0.70 to 1.06 of the limit, and after 30 ms 0.68 to 1.16. A gateway that becomes busy beside a saturated one has 1/256 of the limit until its next sample, which short sessions meet often. On a busy machine, the two scripts got 7.1 of 10 and 0.68 of 1 Mbit/s, and the first got 8.7 through one gateway, where it had 10.0. In the independent test of this fix, a new session of a tenant at its limit waited up to 4 s for its first echo, instead of 0.4 s.

That test also noted that a gateway of 0.2.0 never withdraws its last demand for a deleted tenant. So a load without sessions expires after 1 s.

**Tests.** `arbiter.TestDemandWithoutSessionsExpires`, `tenancy.TestFleetKeepsTheBandwidthLimitForAnySessionSize`, `tenancy.TestRepaymentShareEndsWithTheNextTurn`, `policy.TestBandwidthLimitCoversShortSessions` and `policy.TestBandwidthLimitCoversManyUploads`.
