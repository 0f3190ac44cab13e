# The cost of learning a verdict

## Problem

With separate users, `failures.yaml` had resets after 10.2 s, although guests had theirs within 4.1 s. In a profile of 37,500 users on 10 cores, half of the clients' CPU time after a machine loss went to queries: 26% opened sockets, and only 6% verified the verdict.

A timer started each round, whether or not the process had read the previous answers. A late process therefore saw no answer, asked more witnesses, added TCP and TLS, and became later. An earlier attempt (231ebda) made the rounds smaller and gained nothing, probably because it left that timer in charge.

## Design

| Rule | Reason |
| --- | --- |
| A round starts only after each earlier datagram was answered or its socket was found empty | Lateness is then no evidence |
| The first round asks one witness, and the round at the expected time asks the same one | It is known to run |
| Rounds double up to 8, and add one TCP query for each unanswered datagram | Only a lost witness or blocked UDP costs more |
| Consecutive choices are 38% of the sorted list apart | Three control nodes are neighbors there, and fail together. Not measured alone; it bounds the number of rounds |
| After one pass over the list, rounds are 1 s apart unless a verdict is due | 5,000 clients of a gateway with a saturated link took 3,000 of its 7,000 packets a second |

| Datagrams | Before | Now |
| --- | --- | --- |
| Scripted schedule, verdict on time | 5 | 2 |
| The same, each round 4 s late | Not run | 2 |
| Verdict 1 s late | 30 | 26 |
| Each second while no verdict comes | 28 | 9 to 10 |
| A real `connect` after a freeze (fc94469: 24) | 3 to 5 | 1 to 3 |

The price is one more round when the first witness is lost. The slowest of 24 clients on the losing side of a partition was reset after 4.33 s instead of 4.07.

[separate-users.md](separate-users.md) has the runs under load. They changed the attempt queue at the same time.

## What remains

After the change, the two signature checks are 32% of the clients' CPU time in the second of the verdict, and queries 11%. All users check at the same time, so a simulator's worker with 1,200 affected users is 0.4 to 0.6 s behind. A real user pays about 0.5 ms.

Only reasoned about:

- One socket for both queries saves at most a tenth of that.
- A witness that signs the verdict again would let clients check its certificate while they wait. A signed commitment to a secret would move both checks. Each adds protocol for the simulator's sake alone.
- Asking 100 ms earlier risks a third query: the first verdicts were issued 2.9 to 3.2 s after the fault.
