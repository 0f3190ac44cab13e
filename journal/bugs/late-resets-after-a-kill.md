# A few clients are reset over 5 s after their gateway was killed

**Found by** the runs with 300,000 sessions ([fleet-scale.md](../fleet-scale.md)). **Open.**

**Symptom.** SIGKILL ended both processes of a gateway node with 17,870 sessions. Their machines dropped about 7,500 outgoing packets in that second, probably RSTs. The verdicts were stored after 3.0 to 3.3 s, and six clients were reset after 5.11 to 5.35 s. After a whole machine's loss, all were reset within 4.2 s.

## The attempt to reproduce it

One client without failover ran on the fake network of the client's tests, in virtual time, with 16 gateways and a round trip of 40 ms. Two gateways were killed together. Their endpoints refused TCP and dropped datagrams. Each fault ran with every combination of these:

- The last frame preceded the kill by 0, 0.3, 1 or 1.9 s.
- The connection's RST came after 0.02, 0.7, 1.5 or 2.3 s, or only in answer to the client's probe.
- The verdicts came after 3.0 or 3.3 s.

The table has the latest reset, and in parentheses the number of runs above 5 s. The columns are what the verdict's witness says about the holder's transfers.

| Further fault | Runs in each cell | Rules out a missed transfer | Cannot rule one out | Reports one |
| --- | --- | --- | --- | --- |
| None | 40 | 3.5 s | 4.2 s | **7.4 s** (6) |
| None, and only the holder is killed | 40 | 3.5 s | 3.6 s | 3.6 s |
| The RST for the first one or two SYNs is lost | 80 | 3.5 s | 4.2 s | **5.3 s** (2) |
| One of the first eight datagrams to live nodes is lost | 320 | 3.8 s | 4.3 s | **7.4 s** (50) |
| Its answer takes 0.3 s | 320 | 3.6 s | 4.3 s | **7.4 s** (49) |
| Its answer takes 0.6 s | 320 | 3.8 s | 4.3 s | **7.4 s** (49) |
| 20% of all datagrams are lost | 400 | 4.4 s | 4.98 s | **11.0 s** (138) |
| The round trip rises to 280 ms, 0.5 to 3.5 s after the kill | 280 | 4.3 s | **5.5 s** (3) | **7.8 s** (55) |

So a lost or late RST, or one lost answer, does not explain the late resets. The model has no heartbeat subscription, no stale witness list and no shortage of CPU time.

## What it did show

**A search waits for a second killed gateway, also after that one's verdict.** A refused connection starts the search before the verdicts, when every list still has the second gateway. The round then waits for it until its timeout, which doubles from 1 s to 2 and 4 s. Only the next round can deny the session. So a round that starts just before the verdicts puts the reset 2 or 4 s after them. A lost machine refuses nothing, so its search starts later.

The verdict plus 2 s is what the six clients had. But this cause needs a client that waits for a denial, as after a missed transfer, and the workload neither drained nor rebalanced that gateway. The other way to 5.1 to 5.5 s is a slow route together with a witness that cannot rule out a transfer. That run's slowest ICMP echo in this phase took 281 ms. **Neither is shown to be the cause in that run.**

## Why the client is unchanged

Neither of these was built:

- A timeout that does not double would repeat the queries to all gateways up to four times as often while one of them is silent or late.
- Restarting the round at the holder's verdict would discard an almost complete round on a slow route. The second verdict may also come after the first, and the new round would then wait again.

A fix should end the wait for one gateway when that gateway's own verdict is known. The search asks for no such verdict today.

**Test.** `client.TestKnownBugSearchWaitsForASecondKilledGateway`.
