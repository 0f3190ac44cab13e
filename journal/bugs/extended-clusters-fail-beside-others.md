# Three extended clusters fail in a full test run

**Found by** adding five clusters of `test/promises` to the default run. They had passed one at a time without the race detector. With it, twelve at once and `test/published` beside them, 32 cores were saturated, and `TestEveryFault` failed too: its load generator lagged by 2.2 s, and resets took up to 10 s.

| Cluster | Violations | Timers late by |
| --- | --- | --- |
| `Policy` | Two stalls of 3 s around a reset of the clients' connections | 570 ms |
| `DisturbedFailover` | Two stalls of 2.0 and 2.3 s at such a reset, and one of 2.6 s from the end of a client's silence | 493 ms |
| `Upgrades` | Two sessions lost: their gateway was upgraded in place during the clients' silence and a host's freeze, killed a second later, and upgraded again. Stalls of 2.1 to 3.3 s after a silence or a reset, one of 2.503 s. | 318 ms, at another time |

The histories of that run were not kept. The causes below come from new runs with a trace of each client's polls, samples and attempts.

**One node's backlog stopped the polls to all others.** Polls followed the highest recent latency of any node. A gateway resumed from a freeze and answered 15 queries at once, the oldest after 2.6 s. The same client then sent no poll to its healthy gateway for 3.7 s, and 27 stalls of up to 3.7 s followed, with timers late by at most 310 ms. Any single late answer did the same, for up to 5 s. With four clusters on five cores, a session that was reset during an upgrade needed 12 s to return, and ended with `client_timeout`; that run had no trace. Polls now follow the newest answer of their own gateway, or the newest of any node if that is later. `TestBacklogOfAResumedNodeDelaysNoReattachment` shows it.

**A prepared connection outlasted the silence.** A silence between Ready and Redirect also hits the connection to the successor. The session found the successor after 3 s, attached on that connection, and waited for another 2.5 s. This was found by reading, and fits the stall of 2.503 s. The session now discards it: `TestSilenceDiscardsThePreparedConnection` (5.9 s without the fix). A silence that begins between Redirect and Attached still costs the usual 3 s.

**The sequence of the two lost sessions gives the wrong code (open).** The upgrade moves a silent client's session, and the kill of the new process then loses it, which P3 allows. But the client knows only the old process's retirement, and reports `connection_reset`, which the check takes for a loss without a cause. `inplace.TestKnownBugOfflineClientReportsASuccessorsCrashAsADrain` shows that. A silence of 3 s normally ends before the kill: eight forced repetitions of the sequence showed no such end with the new polls. A client cannot guess the code, since a drain's deadline looks the same. The retirement would have to name its successors, and the client would report `gateway_lost` if its search's list lacks one. That was not built.

**The client's own lag** does count as latency, since samples are taken in user space: the trace has 650 ms for a TCP handshake on loopback. Through the highest sample, one such delay stretched every poll for four times as long. Now the next answer replaces it. It never delayed the query at a verdict's expected time, and a reset [no longer waits for a search](reset-waits-for-a-search-on-a-slow-route.md) after it. The kernel's timestamps were not tried: a client that lacks CPU time [needs the longer intervals](failovers-on-a-shared-core-are-lost.md).

| Runs with `-race` on five cores | Before | After |
| --- | --- | --- |
| `Upgrades`, beside a second cluster | 27 stalls, up to 3.7 s | Passes; longest 1.8 s |
| `Policy`, beside a second cluster | Passes; longest 1.0 s | |
| `DisturbedFailover`, beside a second cluster | | Passes; longest 1.0 s |
| All three, four clusters at once; timers late by up to 1.3 s | 30 to 92 stalls each, up to 6.6 s; one session lost | 15 to 41 stalls each, up to 5.5 s; none lost |

In the stall of 1.8 s, the TLS handshake and the Attach frame took 1.4 s under the race detector. The stalls of the last row were not traced: each cluster had 1.25 cores there, and needs two.

**State.** The five clusters still need `-extended`. `test/promises` and `test/published` run alone, so that neither measures the other's load.

**Reproduction.** `go test -race ./test/promises -extended -run 'TestUpgradesKeep|DisturbedFailover|Policy'`.
