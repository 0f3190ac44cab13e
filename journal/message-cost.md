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
