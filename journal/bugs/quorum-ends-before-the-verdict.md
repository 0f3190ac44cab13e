# The promises' check expected a verdict from a quorum that had ended

**Found by** a failure of `promises.TestRestartedAgentsKeepPromises` in CI. 173 clients were reset 6.26 s after their gateway's crash.

**Cause.** These times are after the crash. The control nodes were frozen from 2.51 to 3.28 s, and one of four agents had just restarted. The only quorum was the other three hosts with the second gateway. One of those hosts stopped at 3.19 s, and that gateway was killed at 3.47 s. The next quorum was complete when the restarted agent had run for 3 s, at 5.91 s, and the resets followed 0.35 s later.

P3 requires a quorum that runs. The check took one that had run for exactly 3 s for enough. But a witness confirms only after 3 s, an observer repeats its query every 250 ms on a tick of 50 ms, and the suspect then has 200 ms to answer. The observers' logs of those seconds were not kept, so this follows from the times of the faults.

| Option | Decision |
| --- | --- |
| Query more often, and drop the last request | Rejected. Any exchange leaves such a window, and the last request prevents false verdicts when a partition heals. |
| Space the faults further apart | Rejected. Overlapping faults are the test's purpose. |
| Require the quorum to run for those 500 ms too | Chosen. The limit stays 5 s, and its start moves only if a fault ends every quorum between 3 and 3.5 s. |

**Test.** The same test.
