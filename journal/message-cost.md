# The cost of a message

The goals were half of fc94469's gateway CPU time in `storm.yaml`, `session_mix` at 2 and `session_mix_total` at 1.2 times
HAProxy, and 30,000 sessions on a core. **All are missed** (`docs/performance.md`).

All trials had 8 CPUs of a busy 32-CPU guest. The same build took between 0.88 and 1.23 cores within minutes, so separate runs
resolve no difference below about 30%. The attempts were therefore switched inside one running cluster.

## Profile and roofline

| Gateway in `session_mix`, about 42 µs a message | Share of its core | Avoidable |
| --- | --- | --- |
| Entry of receive interrupts (own time of `handle_softirqs`) | 34% | Only by the operator's interrupt moderation |
| The kernel's receive processing | 14% | No |
| `sendto` to clients and `sendmmsg` to hosts, with the interrupts that hit them | 13% and 12% | The second in part, with AF_XDP and root |
| Context switches | 1% | |
| The rest: TLS, TCP, reads, setups and idle time | No function of the gateway has 2% | Little |

Without the interrupts' entry a message would cost about 27 µs, against an estimated floor of 18 to 20. HAProxy takes an interrupt
for each packet too, so their cost draws the ratio toward 1. In `storm.yaml`, the interrupts that wake hosts and clients are 23% of the gateway instead.

That profile had one client for all sessions. With a client for each, the gateway also sends about 9,000 heartbeat datagrams a
second, and its cost in `session_mix` is not distinguishable from fc94469's.

A host with its guest took 80 to 109 µs a message, against 29 to 78 with kernel VXLAN. The agent is one more process to wake in
each direction. That difference is as large as the gateway's whole cost, so `session_mix_total` cannot reach 1.2 without a data path in the host's kernel.

## Attempts

Median ratios of paired rounds, with quartiles.

| Change | Result | Kept |
| --- | --- | --- |
| [A shared thread, and rounds](shared-loop-thread.md) | Gateway 0.81, and a further 0.93 | Yes |
| TAP reads as raw system calls, which do not wake the runtime's monitor thread | Hosts 0.90 (0.83-0.95), 22 rounds | Yes |
| Idle sessions' heartbeats in ticks of 8 ms instead of 32 ms, which were bursts of 300 datagrams | Latency p99 3.7 and 2.4 ms against 5.9 and 7.2, in separate runs. Its cost in `idle_cpu` was not measured | Yes |
| Hosts send from a descriptor outside Go's poller, so that no EPOLLOUT wakes them | Gateway 1.01 (0.95-1.08), hosts 0.97 (0.91-1.07). The profile has no `sock_wfree`. A network card may differ | No |
| Prefetching a batch's sessions, connections, routes and `tls.Conn` objects, in four passes | 0.99 (0.94-1.07), 24 rounds | No |
| An outdated TCP timer visit that only schedules the next one | 1.00 (0.94-1.07), 24 rounds | No |
| Huge pages for the heap | 1.00 in the simulator, and 1.09 in `session_mix` | No |
| Interrupt moderation of 250 µs (`--interrupt-interval`) | The gateway took 0.44 to 0.66 cores against 0.71 to 0.82, in separate runs with one client. HAProxy's run was disturbed, so there is no ratio | An operator's setting |

Wrong guesses: EPOLLOUT was expected to give 11%. The flat profile suggested cache misses, but prefetching gained nothing; a
batch has only a few messages, and the cipher state inside `crypto/tls` is out of reach. io_uring was not tried, because the entry of system
calls is about 1% of the profile. The client's data path was profiled and left unchanged.

## Suspected regressions

Three alternating runs, as ratios to HAProxy. No loss is resolved.

| | fc94469 | Now |
| --- | --- | --- |
| `bulk_upload` | 0.98, 0.88, 1.02 | 1.09, 1.00, 1.09 |
| `bulk_download` | 1.31, 1.15, 1.13 | 1.13, 0.84, 1.16 |
| `round_trips` | 2.10, 1.69, 2.84 | 2.38, 1.84, 2.13 |

**Memory is worse and was not won back:** 17.7, 17.9 and 17.8 KiB for each session against 17.8, 17.5 and 17.1 in the share, and 18.6
against 17.6 at full size with separate users. The gateway's own objects are 1.3 KiB of a session, and `crypto/tls` about 6 KiB.
Splitting the ClientHello would shrink its input buffer, but only until a real SSH key exchange enlarges it again.

# Second attempt: packets, wake-ups and pages

The guess was that path receipts, probes or the scheduler had used up the earlier gains. It was wrong: probes and receipts are under 100 packets a second. **The goals are still missed.**

## Packets

One gateway's share of `storm.yaml`, 17,500 messages a second, captured at an MTU of 1,500. Packets a second after segmentation:

| | In | Out |
| --- | --- | --- |
| Payload, client leg; guest leg | 11,700; 17,800 | 17,400; 11,500 |
| Bare ACKs, client leg | 3,100 | 1,200 |
| Bare ACKs, guest leg | 8,000 | 3,000 |
| Idle sessions' heartbeats | 0 | 6,200 |
| Credit, setups, closes, probes, receipts and control messages | 700 | 400 |
| Sum | 41,300 | 39,700 |
| After the agent [omits an ACK that its next segment repeats](host-cost.md) | 33,800 | 39,700 |

Those ACKs are gVisor's, which never delays one. Linux guests sent 300 a second. Most of the gateway's own 3,000 have no data to travel on within 40 ms. Holding them for the path's next packet was rejected by calculation: that comes within 10 ms only with one loop and few hosts, and a guest with Nagle's algorithm would wait.

## Profile and roofline

Percent of the gateway's samples. `storm.yaml` ran at full size with huge pages, and `session_mix` without them.

| | `storm.yaml` | `session_mix` |
| --- | --- | --- |
| Receive interrupts; their entry alone | In the peers' time | 46; 36 |
| Sending to hosts; waking them alone | 28; 17 | 9 |
| Sending to clients; waking them alone | 21; 9 | 8 |
| Idle sessions' datagrams; waking their clients alone | 9; 5 | 3 |
| Reading | 5 | 4 |
| Handshakes and garbage collection | 6 | 3 |
| TLS records | 6 | 7 |
| Our TCP, paths, relay and timers | 12 | 13 |
| Waiting, context switches and Go's scheduler | 10 | 5 |
| Other | 4 | 2 |

The first six rows are 68% and 73%, and nearly all of them are one packet for each message and leg. An inter-processor interrupt costs its receiver 24 µs on this nested virtual machine, and the mix has 13,000 a second. So **with free user space and free waiting**, the storm would cost 0.68 of today's figure, and the mix would be 1.4 times HAProxy. Both goals need fewer interrupts, which means delaying messages or a network card's moderation.

## Attempts

A goroutine chose random variants every 170 ms inside one running gateway and recorded its CPU time. Figures are ratios with their standard errors, on 6 CPUs, with 8 loops unless stated.

| Change | Result | Kept |
| --- | --- | --- |
| Huge pages for the heap, switched by collapsing and splitting them | 0.931 ± 0.013 | Yes |
| No EPOLLOUT on the socket for heartbeat datagrams | 0.978 ± 0.010, and 1,800 fewer context switches a second. In the mix 0.99, not resolved | Yes |
| Audit records of closes in batches, together with the FIN in the last segment | While 3,100 sessions close in 1 s: 4,300 to 4,800 context switches against 8,500 to 9,800, and 649, 654, 709 and 769 ms against 1,079, 785, 793 and 744. No bare FIN against 3,166. The two were not timed separately | Yes |
| One system call for the messages to silent machines | 1 against 20 in the test | Yes |
| [When loops share a thread](shared-loop-thread.md#the-trade-off) | 0.85 to 1 of a thread for each loop | The expensive end |
| Prefetching ten objects of a session from one table | 0.980 ± 0.010; in the mix 0.968 ± 0.025. With the cipher state, found by reflection, a further 0.993 | No |
| Rounds 500 µs apart | 0.995 twice; in the mix 0.969 ± 0.014, with a longer delay | No |
| Waits of at least 5 ms, which program no hardware timer | 0.987, 0.992 and 0.989, each ± 0.01 | No |
| `ppoll` as a raw system call, without yielding | 0.994 ± 0.009; in the mix 0.953 ± 0.025, with a higher median | No |
| An outer epoll instance instead of `ppoll`, 3 loops | 0.996 ± 0.006. With `EPOLL_CTL_ADD` and `EPOLL_CTL_DEL` at each change of thread, 1.31 | No |
| No `ppoll` for a single loop | 1.001 ± 0.014 in the mix | No |
| An outdated TCP timer causes no flush and no `epoll_wait` | 0.981 ± 0.011, then 0.995 ± 0.006 | No |

io_uring was again not tried: the entry of system calls is about 1%, and the reads already avoid EAGAIN.

The first attempt had found no gain in huge pages. The runtime has no setting for them, so the gateway allocates its future heap, advises it and frees it. As one allocation, that made 1 GiB resident in a test: the runtime clears all of an allocation that begins in used memory. It now uses blocks of 8 MiB, once. A fault on a new huge page [can take 10 ms](host-cost.md) on this machine. A gateway has about 120 of them, as its heap grows; their effect on the stall was not isolated.

## Memory

| Change | Effect with 18,750 sessions |
| --- | --- |
| Timer wheels share chunks between their slots | 8.5 to 2.5 MiB of live heap |
| 8 receive buffers for each of 8 loops, instead of 64 | 34 to 6 MiB of live heap; 19.4 to 18.8 KiB a session in one pair |
| Collection after 40% of growth, instead of 50% | 18 MiB by calculation, for a quarter more collections |

A third of the live heap is the two buffers that `crypto/tls` keeps at the size of the ClientHello.

## Result

`storm.yaml` at full size, cut to a ramp-up of 20 s and phases of 58 s, alternating on an idle machine. Setups weigh more than in the whole workload. Only the new simulator has a client for each user.

| | fc94469 | cb1df2c |
| --- | --- | --- |
| Gateway µs per message | 88.3, 81.4, 80.7 | 86.8, 80.7, 77.2 |
| Stall p99 at 2,000 migrations a minute, ms | 8.7, 6.7, 7.6 | 8.5, 8.0, 6.7 |
| Latency p99 without a migration, ms | 2.5, 1.7, 1.9 | 3.9, 2.5, 2.1 |
| The generator's own lag, p99, ms | 1.7, 1.1, 1.0 | 3.4, 1.5, 1.1 |
| Memory per session, KiB | 17.2, 17.2, 17.3 | 17.1, 16.8, 16.9 |
