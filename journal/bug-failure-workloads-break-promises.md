# The failure workloads break promises on one machine

**Found by** the independent reading of the journal. **Open.**

**Symptom.** Single runs of `failures.yaml` and `failures-published.yaml` had thousands of silent hangs, and stalls of 4 to 5 s.

**Measured.** [Twelve runs](../docs/performance.md#failures-under-load) on otherwise idle machines used 26 to 28 of 32 cores on average. The three that broke a promise were the first on their machine, or the second, and had the longest waits of virtual CPUs for physical ones. No run had a lost session, a wrong byte or a leak. In the one that failed with the fixes, the latest reset came after 5.13 s, while the clients' generator was up to 2.5 s late.

That fits a lack of CPU time, but no session was traced. A workload that strands 20,000 sessions without saturating the machine does not exist yet.

On the same kind of machine, `hot_vm_18000` with 16 gateways stalled for 0.94 to 1.12 s in three runs, and 4926c63 for 1.00 to 1.04 s. Its stalls above 2 s were on 12 cores or fewer.
