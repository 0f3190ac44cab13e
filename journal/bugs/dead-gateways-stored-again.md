# Dead gateways were stored again after their retention

**Found by** following up the independent soak of 49 minutes, in which a control node's memory and store had not levelled off. That soak was shorter than the retentions, so it cannot have shown this bug.

**Symptom.** A build kept tombstones for 20 s and verdicts for 40 s. Tenants, tokens and VMs came and went, a gateway and a host restarted every 2 s, and one of three control nodes every 20 s. After 18 minutes the store had 464 gateway records, and over 200 were in quarantine at once.

**Cause.** [The adoption of verdicts after a restore](restore-skips-ingress-quarantine.md) takes those that a node has learned recently. A restarted node has learned them all recently, including those that the store removes next.

**Fix.** A verdict states the time of its issue. One that is older than half the retention, and than the quarantine, is not recent.

| Control node that kept running, minutes 5 to 21, one run each | Before | After |
| --- | --- | --- |
| Heap after a collection | 29 to 48 MB, rising | 27 to 33 MB |
| Store | 0.9 to 2.2 MB, rising | 0.4 to 0.9 MB |
| Gateway records | 464 at minute 18 | 23 at the end |
| Resident memory | 108 to 131 MB, rising | 103 to 108 MB |

Goroutines, descriptors and metrics were level in both. The rise of the first minutes is largely the Raft log in memory, which is bounded by its number of entries.

**Cost.** 6 bytes in a verdict. Those of older versions have no time, and are adopted as before.

**Test.** `TestExpiredVerdictIsNotRecentAtARestartedNode` in `internal/cluster/mesh`.
