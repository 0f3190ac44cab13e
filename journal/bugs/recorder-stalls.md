# The independent check counted its own delays as stalls

**Found by** a run of CI on an unchanged tree. `test/promises` reported stalls of 2.0 to 2.6 s. In a second run, nine stalls in five separate clusters began within 140 ms.

**Trace.** We ran the package under the race detector on 25 of 32 cores, and sampled the test process's threads, memory and CPU time every 80 ms. Two probe threads on each core measured the machine's own delays.

- No probe was over 200 ms late, so neither the kernel nor the hypervisor stopped the machine.
- All eight clusters shared one recorder process. It took 650 CPU-seconds, and about seven cores while all clusters ran. Its threads often waited for a CPU longer than they ran.
- About every 8 s its resident memory fell by 400 MB, and for a sample or two only one thread ran. A burst of page faults and waits for the address space's lock followed. That fits the race detector's reset of its shadow memory, which stops every thread. The largest group of stalls, in five clusters at once, began in the second of such a reset.

We did not reach 2 s: the longest stall was 0.66 s, and 1.5 s with four clusters on eight cores. So the cause of the original failure is inferred from the same pattern at a smaller size.

| Recorder, one run each | CPU-seconds | Latest timer of a cluster, ms | Stalls above 400 ms |
| --- | --- | --- | --- |
| One process, race detector | 650 | 111 to 289 | 28 |
| One process for each cluster, race detector | 670 | 36 to 165 | 1 |
| One process, no race detector | 210 | 21 to 90 | 3 |

**Wrong guesses.** The garbage collector's longest cycle in the first run took 191 ms. No `vfork` of a command blocked a processor for long.

**Fix.** Each cluster's test runs in its own process. The limits, seeds, load, number of concurrent clusters and the race detector are unchanged. Dropping the detector would have been cheaper, but the client library would have lost its coverage under faults.

**Test.** The package itself. No test forces the race detector's pause.
