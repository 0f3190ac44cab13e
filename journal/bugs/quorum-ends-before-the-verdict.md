# The promises' check expected a verdict from a quorum that had ended

**Found by** a failure of `promises.TestRestartedAgentsKeepPromises` in CI. 173 clients were reset 6.26 s after their gateway's crash.

**Probable cause.** These times are after the crash. The control nodes were frozen from -1.26 to 0.35 s and from 2.51 to 3.28 s. One of four agents started at -0.02, 1.74 and 2.91 s. The only quorum was the other three hosts, of which one had started at -0.48 s, with the second gateway. One of those hosts stopped between 3.15 and 3.19 s, and that gateway was killed between 3.36 and 3.47 s. The next quorum was complete when the restarted agent had run for 3 s, at 5.91 s, and the resets followed 0.35 s later. The observers' logs of those seconds were not kept.

P3 requires a quorum that runs. The check took one that had run for exactly 3 s for enough. But a witness confirms only after 3 s, an observer repeats its query every 250 ms on a tick of 50 ms, and the suspect then has 200 ms to answer. The liveness package gave these results in virtual time, with 2,000 seeds for each row and without the late timers of the real run (up to 115 ms):

| The host stops; the observer stops, s | Runs without a verdict |
| --- | --- |
| 3.000; 3.000, as the check assumed | 100% |
| 3.185; 3.185 | 42% |
| 3.150; 3.355, the earliest that the record allows | 2.9% |
| 3.185; 3.474, the latest | 0.4% |
| 3.450; 3.450 | 0% |

| Option | Decision |
| --- | --- |
| Query more often, and drop the last request | Rejected. Any exchange leaves such a window, and the last request prevents false verdicts when a partition heals. |
| Space the faults further apart | Rejected. Overlapping faults are the test's purpose. |
| Require the quorum to run for those 500 ms too | Chosen |
| The same, but count a fault in those 500 ms only from when it is certainly in effect | Not tried. It is stricter, but a fault begins before that time. |

**Cost.** Nothing changes if a quorum runs for 3.5 s from the loss. Otherwise the 5 s begin with the next such interval, which can be far later. In the recorded run, four of nine deadlines moved: from 5 to 7 s, 5 to 8 s, 8 to 17 s and 15 to 24 s. The excused stalls and the failover's deadline move with them, and more sessions count as possibly unknown to their agent. We had expected a shift of about 500 ms.

**The client.** Those clients should not have needed the verdict, since their gateway's process was killed. That was [a bug of its own](resumed-witness-delays-a-reset.md).

**The change excused too much.** A later review of the changed tests pointed out that it moved the deadline of exactly those clients, which need one witness and no quorum. The check now counts their 5 s from the kill if they reach a witness, keeps the 3.5 s only for losses that need a verdict, and prints each deadline that waits for a quorum. An independent reading confirmed that it is stricter.

**Test.** The same test.
