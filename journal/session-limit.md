# More than 60,000 sessions in a process

**Problem.** Each session had its own port on the process's ingress address. Since transfers, a port is unique only for one port of one VM, but the limit had stayed.

**Decision.** `--max-sessions` goes up to 1,000,000. The old limit also kept 4,512 ports free for health checks, so 60,000 is now the limit for one VM. Each loop enforces its share, since it owns its ports. It counts a VM's sessions only once that VM has as many legs, which keeps the check constant for all others. Counting legs alone would refuse sessions while a paused VM collects aborted connections, whose ports can be reused.

The default stays at 60,000. A gateway reserves the initial windows of its whole capacity out of `--memory-mib`, so a larger default would take that memory from the windows of busy sessions on every existing gateway.

**Measurement.** `BenchmarkEchoAmongManySessions` opens real guest legs on one loop, eight for each VM, with one address and port in all VMs. It sends 8 bytes through each in random order, and checks every echo. Three runs on a machine with a load average of 50:

| Sessions | Time for an echo, with the guests' stand-in | Heap for a session |
| --- | --- | --- |
| 18,750 | 3.9 to 5.2 µs | 2,072 bytes |
| 300,000 | 5.9 to 6.7 µs | 2,069 bytes |

The clients are in memory, because a process may hold only 20,000 descriptors on that machine. So this shows the guest legs and their index. It does not show 300,000 client sockets, or the periodic scans and the collector at that size.
