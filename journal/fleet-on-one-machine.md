# `gentrix.yaml` on one machine

It does not fit on 32 virtual cores of this type. Each figure is from one run, of e3abfb4 with the stated changes.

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
