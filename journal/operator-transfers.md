# The operator's side of transfers

## Ending access

`--deadline` used to be the way to end a gateway's sessions, and now moves them. `--transfer=false` keeps the old meaning. The flag is optional in the API, so that `drain --wait` can follow a running transfer without canceling it, as it already keeps a deadline. A control node of 19bcf43 drops the unknown field and would report success, so the response repeats it and the command checks that.

The deadline's resets are spread over up to 10 s. Unchanged, they would have hit sessions that were next in line for a transfer. They now take only those that cannot move, and the rest at the deadline itself.

## Rebalancing

"Shares differ by at most a tenth" has two readings. As a difference of fractions, 1,900 sessions on one gateway of 20,000 and none on another are balanced, and the command would do nothing in most fleets. As a ratio it does what an operator expects after a reboot, and implies the other reading. We took the ratio.

The plan moves one session at a time from the highest share to the lowest. After m steps no other m moves give a lower maximum or a higher minimum, and a test compares it with every distribution over three gateways. The first version forbade a gateway to be both source and successor. With unequal capacities its result was no fixed point: `[2 19 3 1 0]` became `[6 5 4 2 8]`, and a second run moved one more. The plan now runs freely, and the quotas are its net changes.

| Option | Judgment |
| --- | --- |
| A stored target for each gateway | It outlives its reason, and needs an order against drains and restores. |
| A plan from the reports | They are up to 0.5 s old, so a second call would repeat the first one's moves. |
| A call to each gateway for its count, then quotas in its memory (chosen) | It needs the control plane only at the start. Quotas end after 5 s without progress. |

## Listings and deletions

The design listed a session on both gateways until its commit is acknowledged. That is not enough: the successor answers, the session moves, and then the source answers. A transfer takes milliseconds, and listing 18,750 sessions far longer.

| Option | Judgment |
| --- | --- |
| The source keeps listing it for some seconds | After SIGTERM it exits. |
| List everything twice | Doubles the cost of every listing. |
| Ask again where a counter of arrivals has changed (chosen) | One small call more to each gateway. It stops after three rounds, so a session that moves in each of them can still be missed. |

Deletions are repeated by the control node instead of forwarded by the gateways. A successor's stored copy cannot confirm a deletion, since its transfer may still be canceled.

## Revocations

A gateway forgot a token's revocation after a minute without sessions. A gateway that was cut off for longer could then hand it a session of that token and exit, and the store would drop the revocation as delivered. Refusing transfers from a gateway with an old feed would have broken them during partitions. Each report's response now says how far the slowest gateway's feed lags, and the minute counts from there.

## Checking transfers

The checkers tied a session to the gateway that opened it. After a transfer that is wrong both ways: a kill of the former holder would have excused a loss, and a kill of the new one would have counted as one.

| Source of a session's holder | Judgment |
| --- | --- |
| The client's `Info` | A client that sleeps, or has a bug, never learns of the move. |
| Polling `session list` | Misses short stays, and loads the gateways under test. |
| Both gateways' audit records (chosen) | Exact to a millisecond, and one of the two survives a kill. |

The clients' round trip is added inside their processes, since `netem` on the loopback device would need root and hit every program. Sleeping after each read would have added the delay once for each read of a TLS flight. So a read peeks at the kernel's receive timestamp, and sleeps for the rest. A round trip of 20 ms measured 10.5 ms one way.

The first runs found:

- A client took its gateway's name from the TLS certificate, which a fallback ticket's resumed session has from another gateway. Its reattachment then refused the real holder, and the session hung.
- A successor crashed on a session that arrived with its result.
- With saturated clients, the holder kept starting transfers whose handshakes had timed out: of 11,858 sessions none was lost, but the gap was 17 s at p99.
- A client that could not reach the successor, behind a proxy that allows only port 443, was moved nevertheless. That was found by reading.
- `leaked_addresses` counted retained addresses. That was our wrong guess: a successor keeps a connection in TIME_WAIT for a minute, so a retained address now counts as owned, and a test with a reset checks its release.

These are single runs, with the whole fleet and its clients on five cores of a machine with a load of 20 to 55. The load generator's own lag was about 75 ms at p99 in each, and counts in the gaps. No session was lost.

| Workload | Sessions | Empty after | Gap p50, p99, maximum |
| --- | --- | --- | --- |
| `drain.yaml`, reduced | 4,999 | 6.8 s | 86, 333, 678 ms |
| The same, with later code | 5,000 | 7.6 s | 59, 220, 320 ms |
| `storm-reboot.yaml`, with a tenth of the sessions and 600 migrations a minute in the last phase | 7,500 | 2.5, 2.5, 8.3 and 19.6 s | 56, 406, 964 ms |

The last two reboots overlapped a blackout of 30 s, so that file has no limit on a drain's time. One run of `mobility.yaml`, beside two clusters of the independent check on the same cores, had opened only 1,016 of 1,500 sessions 2 s after its ramp-up.

## Zones

The plan counts sessions and knows no zones. The source selects them: first those whose VM is in another zone than itself, and the others only after a second without a transfer. A plan by zone would need each gateway's counts for each zone, and was not built. So a source with successors in two zones can still give a session to the wrong one when the right one's quota is used up.
