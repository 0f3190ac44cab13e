# A workload's ramp-up did not end in time on saturated cores

**Found by** a failure of `published.TestEveryFault` in CI: "only 937 of concurrent_count 1500 were open 2s after the ramp-up". Every promise held.

**Cause.** `every-fault.yaml` opened 375 sessions a second, beside another package's clusters. Its one client process managed about 156, and its attempts waited up to 5.5 s for CPU time. All sessions were open before the first fault.

**Fix.** The ramp-up takes 15 s instead of 4, which is 100 sessions a second. No limit or fault has changed. The other small workloads keep their short ramp-ups, and may fail in the same way on such a machine.

**Test.** The same test.

**Undone.** A later review found that a lighter load had answered a failure. `test/published` now runs without another package beside it, so the ramp-up takes 4 s again.
