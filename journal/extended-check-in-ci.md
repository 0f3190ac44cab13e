# Which clusters of the extended check run in CI

Six clusters of the [independent check](independent-check.md) were opt-in. One intermittent failure refuses a whole submission, so a cluster joins only without a failure whose cause remains.

Each ran three times with `-extended` and new seeds, and passed. The further runs were under the race detector, on three later builds, with seed 1 and new seeds. Two to four clusters shared five cores of a busy machine, on Linux 7.3.

| Cluster | Passed | Time, s | Longest stall, s | Failures |
| --- | --- | --- | --- | --- |
| `DegradedGateways` | 12 of 12 | 45 to 94 | 0.57 | |
| `DisturbedFailover` | 11 of 13 | 83 to 144 | 1.21 | The check's error below. A client went silent 10 ms before its dial returned, so it had no failover ticket when its gateway was killed 0.8 s later. |
| `LongRoutes` | 8 of 8 | 81 to 93 | 1.79 | |
| `Policy` | 9 of 12 | 89 to 117 | 2.39 | Two runs without the separate users never reached the session limit. In one, sessions of all gateways and VMs stalled together without a fault, which suggests the recorder's run queue. |
| `PublishedUpgrades` | 5 of 6 | 68 to 105 | 0.56 | The store's calls took seconds or failed for 8 s, so the public ports closed. The machine's disk was saturated in that minute. |
| `Upgrades` | 5 of 6 | 71 to 105 | 2.79 | After a RST of all client connections, the sessions reattached at about 15 a second. A benchmark saturated the same cores. Not traced. |

**Only `DegradedGateways` joined.** With 32 cores it runs beside the others and ends before the longest, so it should add no time, which we did not measure. `LongRoutes` passed, but its longest stalls under the race detector were 1.3 to 1.8 s, with 24 to 36 sessions waiting at once. That margin is too small. None of its runs had a hang.

**The check's error.** The deadline of a failover counted from the first verdict for that gateway's name. A gateway that was killed 3 s after a restart got the verdict for the restart 0.2 s later, and so a deadline that was 3 s early. The check now skips the verdict of an incarnation that had been replaced before the loss. The recorded history passes with that rule.
