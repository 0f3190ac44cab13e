# What a host spends on a message

## Problem

In `storm.yaml` the hosts took 86 µs a message and 31% of the run's CPU time, and in `failures.yaml` 93 µs and 38%. `session_mix_total`
counts the agent too. The guess was that hand-offs between goroutines, idle timers, receipts and reads that return `EAGAIN` were much of
that, and that one loop over the socket and all ports would remove it. **That guess was wrong.** The changes that stayed gain 7% in the
simulator, and nothing measurable with Linux guests.

## Method

An eighth of `storm.yaml` without hot VMs (38 hosts, 9,375 sessions), or a third of `session_mix` (24 hosts, 6,250 sessions), on 4 CPUs of a
busy 32-CPU virtual machine. The same build's cost drifted from 72 to 118 µs a wake-up within a minute, so separate runs resolve nothing.

Each candidate therefore had a temporary switch in a shared page of each host process. A round gave it to a random half of the hosts for
100 ms, and then to the other half. The result is the geometric mean of the ratio of their CPU times, with its standard error. 74 rounds
take 15 s and resolve about 1%. A change that cannot be switched back went to every second host instead, by CPU time for each wake-up.

## Counts

| Why a host woke, each second | Simulator | `session_mix` |
| --- | --- | --- |
| Data from the gateway | 3,969 | 2,674 |
| Only ACKs, within 15 ms of the guest's data | 1,412 | 989 |
| Only later ACKs | 287 | 118 |
| SYN, FIN or RST | 157 | 29 |
| Only control messages | 107 | 41 |
| Only a probe | 2 | 0 |
| All context switches, including those for the guests' timers or the TAP | 7,175 | 8,090 |

Ten batches a second needed a receipt. A simulated guest already runs on the goroutine that reads the socket, so a request and its answer are one
wake-up: `recvmmsg`, `sendmmsg`, two `epoll_pwait` and at most one `timerfd_settime`. A Linux guest is another process, so they are two. The prompt
ACKs are needed for guests with Nagle's algorithm.

Agents of both versions in one `session_mix` run, six of each, in three periods of 5 s:

| For each datagram received | CPU, µs | Context switches |
| --- | --- | --- |
| fc94469 | 173, 159, 156 | 4.00, 4.06, 3.94 |
| Now | 139, 123, 120 | 2.08, 2.01, 2.05 |
| Now, on any of three CPUs | 133, 124, 126 | 2.20, 2.17, 2.17 |
| The same with `GOMAXPROCS=32`, as on a real host | 144, 136, 131 | 2.31, 2.33, 2.33 |

The difference to fc94469 is the runtime's monitor thread, which the [raw TAP reads](message-cost.md) no longer wake. Under `strace`, an agent made these
calls for each `recvmmsg`: 2.4 `epoll_pwait`, 2.4 `read`, 1.5 `writev`, 0.9 `sendmmsg`, 0.26 `nanosleep` and 0.02 `futex`. One of fc94469, with less
traffic, made 3.4 `nanosleep` and 1.5 `futex`.

An **idle host** with 16 gateways is worse than in fc94469: 1.2, 1.5 and 1.4 ms of CPU time and 21 to 26 context switches a second, against 0.8, 1.0 and
0.9 ms and 16. The difference is 0.05% of a core, and was left.

## Profile and roofline

| Share of the process | Simulated host | Agent with a TAP |
| --- | --- | --- |
| Sleeping and waking: `epoll_pwait`, the context switch, Go's scheduler | 19% | 22% |
| `sendmmsg`, with the peer's reception or the interrupt to it | 12% | 27% |
| `recvmmsg` | 5% | 5% |
| `writev`, which runs the guest's TCP, and `read` | | 22% |
| The guest: gVisor and the application | 44% | |
| The agent's own code, and the rest | 20% | 24% |

Garbage collection and the monitor thread have 1% each, and no Go function has more than 3%. The same guest answers in 8 µs in a loop. The rest is
cache misses, since each wake-up finds the caches filled by other processes. These profiles are of whole CPUs: `perf` attached to the processes
tripled the share of the context switch.

One loop over all descriptors would save one `epoll_pwait` and one `read`, an estimated 3%, and up to 7% more on a real host. It would put all VMs' bulk
traffic on one core, and was not built. Only a data path in the kernel removes the wake-ups. A prototype with tc-eBPF halved a host's cost of an unbatched round
trip (113 to 51 µs). It bypasses the connection table, the copies of guests' segments and the TAP's queue, on which resets and resumes depend, so it was not built either.

## Attempts

| Change | In | Hosts' CPU time | Kept |
| --- | --- | --- | --- |
| A bare ACK is omitted if the guest's next segment in the batch repeats it | Agent | 0.969 ± 0.007 | Yes |
| A guest's segments bypass gVisor's IP output | Simulator | 0.961 ± 0.006 | Yes |
| Loading a connection's gVisor structures ahead, so that their misses overlap | Simulator | 0.981 ± 0.006 | No: unsafe reads for 0.6% of a run |
| Never postponing the `timerfd` | Simulator | 1.009 ± 0.006, with 2.5% more wake-ups | No |
| Huge pages for the code, from outside | | 1.00 | No |
| Huge pages for the heap, from outside | | 0.91, 0.91 | |
| The same by `madvise` at the start (bc0e979) | Simulator | 0.94, from three periods with each half | No |
| A time slice of 3 or 20 ms instead of 0.5 ms, for all processes in turns of 150 ms | Simulator | 0.972 ± 0.011; 0.980 ± 0.014; other roles unchanged | No: under 1% of a run, for longer waits |
| Each host on a fixed CPU | Simulator | 0.93, one period | No: it [raises the p99](simulator-cost.md) |

The omitted ACKs were 6,000 of the 25,900 datagrams a second that one gateway's hosts send in `storm.yaml`, so the gateway gains too. gVisor acknowledges
every batch at once. Linux delays that ACK in a dialogue, so little is expected there, and it was not measured. A duplicate ACK is never omitted, since the
gateway takes it as the answer to a probe.

Huge pages were reverted. A destination's heap grows during a resume, and the first touch of 2 MiB is slow in a virtual machine: 4 of 22 resumes of a hot VM
were delayed by 9 to 13 ms instead of 1.3 ms.

**The gain does not show at full size.** One later run of each workload had 99 µs a message in `storm.yaml` and 101 µs in `failures.yaml`. The gateways' and
clients' costs had risen too, and the earlier build of `storm.yaml` may still have batched the gateway's sends, so the runs are not comparable. That profile has the
shares above. Not tried: groups of CPUs for the hosts, which would keep a host near its cached data without tying it to one busy CPU.

## The layout

`host.Agent` held the socket, the ports, the buffers and the resets beside the daemon's duties. They are now `datapath.Plane`. An attachment must appear and
disappear together with its entry in the location table, so the plane changes its map inside the daemon's `UpdateTable`. The map has its own lock as well, so
a packet for a running VM does not wait for the table. Handing the daemon's mutex to the plane would have been less code, but no boundary.
