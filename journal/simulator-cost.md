# Hundreds of processes on one machine

## Problem

`failures.yaml` runs 400 hosts, 12 gateway processes and the clients of 120,000 sessions on 32 virtual cores. Before any fault, a frame took 25 to 99 ms at p99. Yet 5 to 9 cores were idle, while `vmstat` counted 150 runnable threads. So there were two problems: the processes cost too much, and the scheduler did not run them.

## Scheduling

Each process was a session leader. Linux's automatic groups divide CPU time among sessions first, so a worker with 10,000 clients had the weight of one host, spread over its threads.

One full-size run at c7910fa plus the timer changes below, with the settings changed from outside every 12 s. Each cell is the latency of 4 quiet seconds, as p50 and p99 in ms. Several values are several periods, from two runs.

| Groups | Policy | p50 | p99 |
| --- | --- | --- | --- |
| One for each process | Default | 4.5, 3.1 | 45, 30 |
| One for each process | `SCHED_BATCH` for hosts | 2.6 | 26 |
| One for each process | `SCHED_BATCH` | 3.3 | 37 |
| One | Default | 1.6 | 25 |
| One | Default, all but the hosts at nice -8 | 1.2 | 18 |
| One | The same, each host pinned to a core | 1.4 | 21 |
| One | `SCHED_BATCH` for hosts | 0.6 | 15 |
| One | `SCHED_BATCH` for all but the hosts | 0.8 | 9 |
| One | `SCHED_BATCH` | 0.8, 0.8 | 9, 18 |
| One | `SCHED_BATCH`, hosts at nice 4 | 0.5 | 13 |
| **One** | **`SCHED_BATCH`, slice of 0.5 ms** | 0.5 | 9 |

The single group is the clear gain. The policy and the slice are within the noise of each other, and both were kept. None needs a privilege: the processes just stay in the runner's session (`internal/sim/scheduling`). With the workers of [load-generator.md](load-generator.md), the p99 was then 2.1 ms.

What failed:

- **Fixed cores.** At a quarter of the size on 8 cores, pinning each host gave a p99 of 20 ms and separate cores for each role 57 ms, against 7 ms without either.
- **Hosts at a lower priority**, so that they would batch. Nice 8 changed nothing, and nice 14 raised the worst latency of a burst from 0.7 to 2.4 s. A busy VM's host needs its full share.
- **The first commit dropped the option on its way to the nodes**, so only the workers shared a group, and starved: 9,820 silent hangs. A whole series of priority trials measured that bug. A test now checks the nodes' session.
- **More and smaller workers**, for a larger share. With 30,000 clients reconnecting after an outage, 25 workers needed 11.6 s and had a longest stall of 1.9 s. With 50, the brokers starved and refused 293,000 attempts instead of 66,000, the stall was 3.8 s, and the last clients never came back. With the frame priority of commit 74e0a68 as well, it was 16.9 s and 3.0 s. One run each, beside a soak that used two cores.

## The cost of a host

A host was scheduled 400 times a second for about 125 requests. `strace` showed why:

- gVisor does not stop a retransmission or probe timer, but lets it expire without effect.
- Each expiry made two reads of the `timerfd` and started a goroutine. An ordinary system call in an idle Go process also wakes the runtime's monitor thread, which then sleeps several times for 20 µs.

A quarter of `failures.yaml` (100 hosts) on 8 cores, three alternating runs each, with each change added to the one above. The gateways did not change, so the ratio to their CPU time removes most of the machine's noise.

| Change | Hosts' context switches per second | Hosts' cores | Ratio to the gateways |
| --- | --- | --- | --- |
| None | 38,200, 39,400, 39,600 | 2.92, 2.52, 2.67 | 1.69, 1.79, 1.69 |
| Alarms with raw system calls, no read and no goroutine | 26,100, 25,800, 26,600 | 2.52, 2.18, 2.18 | 1.48, 1.51, 1.34 |
| Disabled timers are stopped | 22,500, 22,900, 22,000 | 2.43, 2.21, 2.57 | 1.41, 1.28, 1.43 |
| Established segments bypass gVisor's IP layer | 22,200, 23,100, 22,200 | 2.21, 1.98, 2.43 | 1.28, 1.17, 1.34 |

The last two gains in CPU time are within the noise when taken one at a time.

The rest is cache misses: each wake-up finds one packet for another VM, and the profile is flat. Huge pages for the heap, forced from outside on half of the processes, saved 5% in hosts and workers. They were not kept, because Go replaces the mappings and they would distort the gateways' memory figure. The code was already mapped with huge pages.

With 1% loss, the fault injector used to send each datagram of a batch by itself. It now splits a batch only where a fault falls. That was not measured alone.

## Event loops

A simulated gateway got an equal share of all cores, which is 8 loops in `storm.yaml`. Three save 5 to 20% of its CPU time ([event-loop-wait.md](event-loop-wait.md)), so beside many hosts the gateways now divide three eighths of the cores.

## `gentrix.yaml`

See [fleet-on-one-machine.md](fleet-on-one-machine.md).

## adf03dc against c7910fa

Single runs on different machines had suggested a regression. Three alternating runs of `storm.yaml` on one machine, in which the cores waited 723, 67, 13, 6, 3 and 5 s for physical ones:

| Commit | Stall p99 at 200 a minute, ms | At 2,000 a minute | Longest stall |
| --- | --- | --- | --- |
| adf03dc | 31.0, 10.3, 7.7 | 41.6, 14.1, 9.7 | 167, 102, 95 |
| c7910fa | 11.3, 8.3, 6.8 | 14.7, 18.0, 12.6 | 211, 176, 105 |

The percentiles follow that wait more than the commit. The longest stall was higher in the later commit.

## `storm.yaml` while other tenants take CPU time

Three alternating runs on one machine, before e3abfb4:

| | That version | `baseline` |
| --- | --- | --- |
| Wait for physical cores, s | 1,803; 235; 38 | 2,288; 1,435; 18 |
| Stall p99 at 200 a minute, ms | 131; 11.1; 3.0 | 77,192; 424; 22.8 |
| At 2,000 a minute | 152; 17.1; 6.4 | 2,873; 77.9; 28.1 |
| Longest stall, ms | 558; 81; 85 | Unbounded; 3,032; 187 |

That version's counts were all zero. The baseline's first run collapsed: 3,704 lost sessions, 11,235 silent hangs, 56 MB counted as wrong bytes, 49,998 leaked sessions and 339 unreachable overlays. Its records were not kept.
