# Half of 5,000 failovers on one core are lost

**Found by** the independent test of the system's limits. 5,000 users, each with its own `Client`, share one core, and their gateway's machine is lost. The failovers need 10 s of that core. With the [first pacer](../client-congestion-control.md), 2,506 and 2,593 sessions were lost.

**Cause.** A profile gave the TLS handshakes 7% of the clients' CPU time, and the queries' sockets about 50%. A trace of single clients showed why:

- The pacer learned of the shortage only from answers, and a goroutine with an answer waited for up to 12 s in the run queue. Meanwhile other goroutines of the same client ran with a timeout of 0, and added polls and TCP queries.
- Each handshake that timed out started a search, which is 8 datagrams, and up to 20 sockets with their retries. That lengthened the queue, so most handshakes timed out.
- A search also began 2 s into the silence, while a witness already expected the verdict.

**Fix.**

- The pacer takes the lag of the watch's timers as a second signal. From 500 ms it counts as congestion: one witness in a round, and no TCP where datagrams pass. It also stretches a search's retries, and separates polls by the lag itself. It postpones no round, reattachment or reset.
- During congestion, a failover tries up to three witnesses before it searches, unless it has sent an Attach frame.
- A session with failover starts no search while a witness expects the verdict.
- A handshake's timeout grows by the lag. Beyond a lag or a latency of 1 s, a failover starts at a random time within four times the excess.

| Version | Lost, in each run | Time from the crash | Clients' CPU time |
| --- | --- | --- | --- |
| Before | 2,593 | 48 s | 40 s |
| The first three rules | 0, 773 | 27, 42 s | 19, 31 s |
| With the fourth, by the lag alone | 0 | 27 s | 22 s |
| With the fourth | 0, 0 | 27, 32 s | 21, 24 s |

In a variant of the script with counters, the fourth rule, by the lag alone, cut the failed handshakes from 3,300 to 1,760.

**The remaining distance** to the 10 s. The verdict's 3.3 s come first. In the 2 s around it the clients open two sockets each, and verify the verdict, before any of them has measured a lag. About 2,800 then start their handshake together, and a third of all handshakes fail, mostly at the gateway's timeouts of 5 s. The timers of the waiting watches and the scheduler take about 15% of the CPU time. The margin to the 30 s is small: more users on that core will lose sessions.

A gate for all `Client`s of a process would have helped this test, but not separate processes.

**Tests.** `TestFailedHandshakeOfAFailoverStartsNoSearchDuringCongestion`, `TestFailoverStartsNoSearchWhileAWitnessExpectsTheVerdict`, `TestOnlyALongLagSpreadsFailovers`, `TestLagOfTheProcessPreventsTCPQueries` and `TestLagOfTheProcessDelaysNoRecovery`.
