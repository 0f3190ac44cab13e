# Pacing held back the backlog of a migration

**Found by** the run with 1,000,000 sessions (`fleet-scale.md`), as one stall of 35 s without a capture.

**Staging.** A sixtieth of `gentrix.yaml` ran as six machines in network namespaces on 4 cores: 5,000 sessions, 60 hosts, one gateway, 120 migrations a minute, and blackouts of 744 ms for the VMs with transfers. The load needs about 13,000 packets a second. For 26 s, HTB gave the gateway's link 9,000, with a queue of 30,000.

**Cause.** The worst session stalled for 6.8 s. Its capture shows a zero window that opened by 21.5 kB every 0.5 to 0.6 s: one paced turn in each interval, whatever the pause had queued.

**Fix.** For 5 s after a resume, the VM's flows get 16 turns in each interval. They still slow down as the delay grows.

| One run each, ms | Longest stall | Stall p99 of other VMs |
| --- | --- | --- |
| Before | 6,847 | 235 |
| No pacing for 5 s (rejected; other tests shared its cores) | 2,834 | 1,628 |
| 16 turns | 1,526 | 290 |
| 16 turns, after a ramp-up that was short of CPU time | 3,354 | 235 |

With a delay that the load does not cause, 0 to 110 ms each way in a period of 3 s, transfers caught up in 1.7 instead of 7.6 s.

**Still open.** Outside those 5 s, a transfer of 1.6 MB/s gets about 40 kB/s on a congested gateway. If it was behind before its migration, it stays behind until the congestion ends. The run with 1,000,000 sessions was not repeated.

**Test.** `path.TestResumedVMWorksOffItsBacklogOnAPacedPath`.
