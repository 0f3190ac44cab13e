# `gentrix.yaml` on one machine

On 32 virtual cores of this type it fits only if the simulator [works in batches](#batches). The first three sections are from before that, when we thought that it could not fit. Each of their figures is from one run, of e3abfb4 with the stated changes.

## The full size

The machine was saturated from the first seconds of the ramp-up. 146,000 sessions were open at its end and 205,000 another 55 s later, when the run was stopped. Two million attempts had been refused by then. The cores waited 181 s for physical ones. The records were not checked.

| Role | Cores at 205,000 sessions | Of which | Steady state at 300,000, extrapolated |
| --- | --- | --- | --- |
| Hosts and guests | 8.4 | Guests 4.1, scheduling 1.8, control messages 0.9 | 11.9 |
| Gateways | 8.7 | Heartbeats to clients 1.7, handshakes 0.8, heartbeats to hosts 0.7 | 11.1 |
| Clients | 11.6 | Attempts about 7, most of them refused | 4.4 |
| Control nodes | 2.2 | | |
| The mix's own 800 setups a second | | | 2.2 |
| Sum | 31 | | 29.6 |

The ramp-up needs another 9 cores, for 3,333 setups a second at 2.7 ms. So about 40,000 sessions must be late even without any waste. Their refused attempts, at 0.5 ms each, then cost more than the 2.4 cores that are left. A gateway's failure needs 51 core-seconds and meets the same limit. The workload would need about 42 cores, or a steady state of under 25.

The profiles are flat. The largest functions are the scheduler's wake-ups and context switches, at about a tenth of all time. The rest is mostly cache misses in the kernel's TCP, `crypto/tls` and gVisor.

## Attempts

| Idea | Size | Result |
| --- | --- | --- |
| Workers at nice 7, with a wait for a turn of up to 6 s. A late worker merges a session's keystrokes, which should relieve every later hop | Half, 15 cores | The keystrokes merged, but hosts still took 4.6 cores and gateways 4.5. The workers spent their 0.12 cores each on handshakes that timed out. 137,000 of 150,000 sessions opened, with 136,705 attempts without a result, stalls of 12 s and resets after 15 s |
| Time slices of 3 to 25 ms, and hosts at nice 4 to 8, so that hosts find larger batches | Quarter, 8 cores, beside 1 and 10 busy loops | Not measurable: both runs collapsed first, see below |
| Hosts sleep for 10, 25 or 50 ms between batches | Quarter, 10 cores | Hosts took 4.2, 3.5 and 3.5 cores, against 3.4 to 3.7. The sleep held the processor, so the runtime's monitor thread took 0.9 cores. Without it and the sleep's own cost it would be 2.2, which is 4.8 cores less at full size. That is not enough, and it would add to every stall |
| A client heartbeat every 3 s | Reasoned | 1.6 cores less. It takes a quarter of P3's margin |
| Attempts that the generator cannot start in time end as its own timeouts | Reasoned | No refusals, but the check for attempts without a result could no longer fail |

## A starved gateway stays starved

Linux divides CPU time among threads, so 300 hosts get what they ask for and eight event loops get the rest. Once a gateway's answers took over 200 ms, the guests retransmitted, the hosts' share rose from 2.7 to 4.7 cores, and the gateways' fell from 1.9 to 1.3. On separate machines a gateway does not lose CPU time to its hosts. [loop-overload.md](loop-overload.md) covers the part that new sessions add.

Those runs also lost 2,156 and 6,129 sessions. In the examples that were read, the client had reset them because its address had changed. The generator gives each socket another source address, like a NAT with an address pool, and the gateway answered verdict queries while its loops were silent. The client now keeps a session whose probes are acknowledged.

## Batches

**Removed.** fc94469 is the last commit with this mode. It lightened the load that the machine could not carry, and so a pass with it said little about the product. The runner now reports the saturation, and the full size runs on several machines.

The estimate of 42 cores was wrong in one assumption: that the cost of a message is fixed. A host spent about 100 µs on each wake-up, for one packet and with cold caches. We had expected a saturated machine to batch by itself. It does not: Linux serves a sleeping thread first, so a host waited 0.5 ms for a CPU and found the next single packet.

These runs have the full fleet and ramp-up, and then 80 s with a drain, a gateway's kill and a machine loss. Each row is one run, from bd5d9fa, and keeps the changes above it unless it says otherwise. Until row 12, other work used two to four of the cores at times.

| | Change | Result |
| --- | --- | --- |
| 1 | None | 106,000 sessions after 85 s, and 946,000 failed attempts |
| 2 | Separate cores for each role | 211,000 sessions after 115 s. The workers spent about half of their time on refused attempts. |
| 3 | Four processors for each control node; workers and control nodes on all cores | 169,000. The gateways were overloaded. |
| 4 | Separate cores again. Timers of clients rounded to 100 ms and of guests to 50 ms, one loop for each gateway, 10,000 sessions for each worker. | No failed attempt up to 110,000 sessions and few up to 178,000. Then a collapse at 190,000, see below. |
| 5 | Hosts read their socket every 50 ms, and gateways their control sockets every 20 ms. Time slices of 5 ms. A client heartbeat every 3 s. | 244,000, with 5 cores idle in the other roles' sets |
| 6 | No separate cores | 300,000. 72 attempts without a result, a reset after 5.1 s and a stall of 2.8 s. |
| 7 | Heartbeats every 2 s again, 50 ms for all nodes, 200 ms for clients. The pacer's alarm is exact; since row 4 a runtime timer had disabled the pacing. | 2 attempts without a result, and a stall of 3.0 s |
| 8 | An answer no longer starts a session's next write before the tick. 100 ms for clients, and 5,000 sessions for each worker. | Collapse after the kill: 879,511 guest timeouts and 130 lost sessions |
| 9 | 10,000 sessions again, all but the gateways at nice 3, 30 cores | The workers starved: 2,736 attempts without a result, and a stall of 5.7 s |
| 10 | Nice 2, 32 cores, and a dial waits up to 6 s for its turn | 378 attempts without a result. The other promises held. |
| 11 | No nice, and 200 ms for clients | Every promise held. Longest stall 1.2 s. |
| 12 | The same with the whole workload | 5 attempts took over 10 s, all in one worker at the end of the ramp-up |
| 13 | Dials wait for their turn for at least 10 s | Every promise held. Slowest connect 6.3 s, longest stall 1.4 s. |
| 14 | 65 ms for nodes and 260 ms for clients | The same, with a p99 that is 60 ms higher. Not kept. |
| 15 | Row 13 with the whole workload | 531 attempts took over 10 s at the end of the ramp-up, while the hypervisor took 438 CPU-seconds of the run. The other promises held. Two further runs were stopped after ramp-ups without such a backlog. |
| 16 | 1 s for clients during the ramp-up, and probes at once; the whole workload | The ramp-up's slowest connect took 1.9 s. But the reconnects after the machine loss took 18.7 s instead of 7.6, with 1,121 attempts over 10 s and a stall of 2.3 s. Why that stampede was slower is unknown. Alarms that had been set in the ramp-up also kept its coarse tick. |
| 17 | 80 ms for nodes, 320 ms for clients and 960 ms in the ramp-up, which now ends on time (in use) | Every promise held with seeds 404, 405 and 406 ([capacity.md](../docs/capacity.md)). A quarter of the CPU time was idle in the steady state, and at least 4% in any 5 s. |

Rows 10 to 17 tuned the generator to this workload with seed 404, and rows 13, 16 and 17 each followed a failed run of the whole workload. [test-change-review.md](test-change-review.md) lists what a batched run makes easier and harder for the product.

In rows 10 to 14, the run's scheduler group had nice -20, so that the other work could not take its cores. Later runs had no such setting. The single changes of rows 4, 5 and 7 were not measured apart.

At 300,000 sessions, row 12 used 6.5 cores in the workers, 9.3 in the gateways, 6.3 in the hosts and 1.1 in the control nodes. The end of the ramp-up and each gateway's failure still saturate the machine.

**What batches cost.** The stall's p99 is 370 ms, of which the clients' own interval is 320 ms. So such a run shows the promises at full size, and says nothing about the goals for speed. It also offers fewer packets: a typing session's sixteen frames of one interval share a TLS record.

**Why hosts sleep on a timer and not in the run queue.** In row 4 the hosts had 8 cores of their own, and we expected their queue to batch them. But with 900 runnable threads, a host with a bulk session needs more than its equal share. Its answers came later and later, and the gateways' probes, their answers and both ends' retransmissions took about 3 cores more.

**Why few workers.** Each runnable thread gets about 0.3 cores in a stampede, and a gateway's loop needs 0.2. With 60 workers the share fell below that, which started the collapse that is described above. A higher priority for the gateways starves the workers instead.

**Row 8 found a bug.** Its lost sessions were again reset for a changed address, now because the late client had sent no probe that could be acknowledged ([client-failover.md](client-failover.md)).

Not kept:

- **A client heartbeat every 3 s.** It saves about 1.8 cores of the 5.6 that heartbeats cost at both ends. But a client whose UDP is blocked would ask the brokers only 4 s after its gateway's death, which leaves too little of P3's 5 s.
- **Huge pages for the workers' heaps**, by advice on a large object that is then freed. With 16 gateway processes, the workers took 9.3 to 9.8 cores at the end of the ramp-up with them and without.

Left: twice a second a gateway scans all its routes for silent hosts and stalled sessions, which is 5% of its CPU time here. The simulated machine also pays for each gateway process: with 16 instead of 32, the ramp-up left 3 more cores idle.
