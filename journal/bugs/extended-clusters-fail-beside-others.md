# Three extended clusters fail in a full test run (open)

**Found by** adding five clusters of `test/promises` to the default run. They had passed one at a time without the race detector. With it, twelve at once and `test/published` beside them, 32 cores were saturated, and `TestEveryFault` failed too: its load generator lagged by 2.2 s, and resets took up to 10 s.

| Cluster | Violations | Timers late by |
| --- | --- | --- |
| `Policy` | Two stalls of 3 s around a reset of the clients' connections | 570 ms |
| `DisturbedFailover` | Two stalls of 2.0 and 2.3 s at such a reset, and one of 2.6 s from the end of a client's silence | 493 ms |
| `Upgrades` | Two sessions lost: their gateway was upgraded in place during the clients' silence and a host's freeze, killed a second later, and upgraded again. Stalls of 2.1 to 3.3 s after a silence or a reset. | 318 ms, at another time |

**Cause.** Not traced. CPU time does not explain the last row. One stall lasted 2.503 s, which is the client's threshold for silence. It is not known whether 0.2.0 fails in the same way, or whether the client's pacer, which counts a lack of CPU time as latency, made the resets of `TestEveryFault` later.

**State.** The five clusters need `-extended` again, as in 0.2.0, and have no expected failure. `test/promises` and `test/published` now run alone, so that neither measures the other's load.

**Reproduction.** `go test -race ./test/promises -extended -run 'TestUpgradesKeep|DisturbedFailover|Policy'`.
