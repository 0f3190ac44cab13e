# Link shaping stalls a hot VM's answers on a path that reorders

**Found** by the measurement of [a hot VM's resume](../hot-vm-resume.md#who-waits-for-whom).

**How it showed.** A VM with 2,500 of `gentrix.yaml`'s database sessions migrated every 3 s with a pause of 700 ms. The network had a one-way delay of 3 ms and a jitter of 2 ms, and no link was saturated. A few dozen sessions' answers stalled for seconds, across several pauses. One run for each figure, with 4 gateways on three cores:

| Version | Longest stall, s |
| --- | --- |
| 6c02e495, before the shaping | 0.81 |
| With it | Over 19; 12.1; 4.0 |
| With it, but `reportLinkDelay` starts no episode | 0.75 |
| With it, without jitter; also without delay | 0.48; 0.26 |

With 16 gateways on 32 idle cores, three runs had 5.4 s, 5.1 s, and an answer that had not arrived at the end.

**Cause, as far as traced.** Reordering counts as loss, so three late receipts start an episode. One late epoch at a resume then sets the rate from traffic that the application has limited, to 1.3 to 2.5 MB/s in the logged gateway. The episode lasted for the rest of the run. Why single sessions then wait for seconds is not traced.

**Fixed** by reverting the shaping (84638c37). The same workload with 16 gateways then had longest stalls of 0.41, 0.38 and 0.45 s. No test covers it.
