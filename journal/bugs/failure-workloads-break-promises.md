# The failure workloads break promises on one machine

**Found by** the independent reading of the journal. **Open.**

**Symptom.** Single runs of `failures.yaml` and `failures-published.yaml` had thousands of silent hangs, and stalls of 4 to 5 s.

**Measured.** [Twelve runs](../performance-runs.md#failures-under-load) on otherwise idle machines used 26 to 28 of 32 cores on average. The three that broke a promise were the first on their machine, or the second, and had the longest waits of virtual CPUs for physical ones. No run had a lost session, a wrong byte or a leak. In the one that failed with the fixes, the latest reset came after 5.13 s, while the clients' generator was up to 2.5 s late.

That fits a lack of CPU time, but no session was traced.

`stranded.yaml` strands as many sessions, but they are mostly idle and return over 15 s. Its first version ran three times with each commit, in turn, and every run kept every promise.

| | 4926c63 | 0edf0aa |
| --- | --- | --- |
| Cores in the busiest second | 21, 18, 20 | 25, 22, 22 |
| Last client reset of 21,000, s | 4.14, 3.91, 3.92 | 3.89, 3.91, 3.91 |
| Last client reset of 30,000, s | 4.24, 3.90, 4.16 | 4.41, 4.34, 4.16 |
| Last guest reset, s | 3.91, 3.79, 3.88 | 3.28, 3.28, 3.28 |

So the resets have under a second to spare, which a generator that is 2.5 s late uses up.

On the same kind of machine, `hot_vm_18000` with 16 gateways stalled for 0.94 to 1.12 s in three runs, and 4926c63 for 1.00 to 1.04 s. Its stalls above 2 s were on 12 cores or fewer.
