# Data path

The goals are ratios to HAProxy in `make bench`. Only the [goals](#goals) are from a quiet machine. The local ones had 8 CPUs
of a 32-CPU KVM guest to themselves, but shared caches and physical cores with other work: AES-GCM's share implied
22 to 47 Gbit/s within minutes. The second machine's CPUs waited for their host for 61 to 355 s in each run of about
55 s. So only ratios to an alternating HAProxy, shares of a profile and counts of events are comparable, and a
difference below 15% is not resolved.

## Roofline

Shares of the gateway's one CPU, at commit c7910fa, at 7.2 Gbit/s up and 7.7 Gbit/s down:

| Work | Upload | Download | Avoidable |
| --- | --- | --- | --- |
| AES-GCM in `crypto/tls` | 29% | 21% | No. Go's code does not use VAES |
| Entry of the interrupts that RPS sends (own time of `handle_softirqs`) | 20%, 9,900 a second | 33%, 17,400 a second | By bursts |
| The kernel's receive processing below them | 11% | 12% | No |
| The kernel's copies and page clearing | 9% | 8% | No |
| `memmove` | 7% | 4% | About half; `crypto/tls` copies twice |
| Checksum | 2% | 2.5% | In part |
| The rest: the kernel's TCP and UDP, and each segment's headers | 22% | 20% | About a quarter |

**An interrupt costs 19 µs on this machine, as much as relaying 18 KB.** It is the only large item that the gateway can
influence. Without any avoidable work the rate would be about 1.4 times (upload) and 1.7 times (download) as high. HAProxy
takes as many interrupts in an upload (9,300 a second, 20%), and has no work for each segment.

## Bulk

Ratios to HAProxy in alternating runs, each the median of two:

| Version | Upload | Download |
| --- | --- | --- |
| c7910fa | 0.92, 0.90, 0.88 | 1.01, 0.97, 1.20 |
| The first four ideas below (efb4a53) | 0.93, 0.87, 1.00 | 0.98, 1.24, 1.17 |
| **Also [turns](#keystrokes-beside-bulk-transfers) (f1159a8)** | 1.20, 0.90, 1.20 | 0.97, 1.12, 0.92 |
| Turns in iterations of 4 MiB, with window updates at their end | 1.16, 1.00, 0.97 | 0.92, 0.79, 0.74 |
| Second machine, c7910fa | 0.98, 0.91, 1.05 | 1.07, 1.04, 1.05 |
| **Second machine, with turns** | 1.07, 0.97, 0.85 | 0.99, 1.16, 1.19 |

No gain is resolved. Turns probably gave back what large writes gained in downloads: one host sends at a time, so each of
its messages is an interrupt (one for 62 KB, against 125 KB), and the backlog has left the cache when its turn comes
(`memmove` 8.7% against 3.8%). They stay, because a loop with interactive sessions, as most have, gains over a third.
The four ideas have only these single profiles each:

| Idea | Result | Kept |
| --- | --- | --- |
| Handle a receive batch source by source, and write up to 448 KiB to a client at once (commit 18a97a5) | Writes fall from 18,300 to 3,400 a second, and interrupts from 17,400 to 12,600 while the rate rises from 7.7 to 10.8 Gbit/s. One run each, minutes apart, with a limit of 512 KiB | The large writes; the backlog replaced the sorting |
| Checksum fused with the copy, and a header template (4efa6fd) | Copy and checksum fall from 4.8% to 3.1% of the upload profile, and `emit` (1.2%) leaves its top | Yes |
| A queue keeps its ring size if it filled half (efb4a53) | The copy at each growth falls from 1.4% to 0.2% | Yes |
| Reads of 256 KiB that are sent at once (efb4a53) | Interrupt entry falls from 20% to 17%, and `memmove` rises from 7% to 11% | Yes |
| Reads of 512 KiB and a send buffer of 1 MiB | `memmove` 15%, interrupt entry 26%: the working set leaves the L2 cache, and clients cause most interrupts | No |
| Client writes of 256 KiB in place of 128 KiB | 1.04 and 1.01 times HAProxy, against 1.13 and 1.23 | No |
| Reading ACKs after each upload read, so that rings are reused while cached | `memmove` 7.0% against 7.9%, for six times the `recvmmsg` calls | No |

Only reasoned about: decrypting into the send queue saves a copy of 1.0 to 1.6%, and scatter-gather sends replace one
copy of 1,372 bytes by two more vectors for the kernel. The copies were expected to be the gain; the interrupts were.

Published sessions reach 0.65 times HAProxy (15.1 against 23.1 Gbit/s up, and 11.1 against 17.1 down, in one series each).
HAProxy splices them, and never touches their bytes. That needs a kernel socket on both legs.

## Keystrokes beside bulk transfers

The first remedy, [below](#the-window-limit-since-replaced), shrank every window while a keystroke was recent, and cost 40% of the
throughput. The queue that it shortened was the tunnel socket. But TCP input is cheap, and encryption and the write are
not. So the loop now takes all input at once, leaves large data in the session's backlog, and encrypts one turn of it in each
iteration. The guest's window opens only with a turn, so the socket holds about one turn, whatever the number of transfers.

| Second machine, three alternating runs | c7910fa | Full turns |
| --- | --- | --- |
| Bulk beside the keystrokes, Gbit/s | 2.8, 3.3, 3.9 | 4.9, 5.1, 5.2 |
| The same as a share of the mean of the bulk rows | 55%, 64%, 69% | 98%, 96%, 93% |
| Keystroke p99, ms | 5.9, 4.8, 2.4 | 10.6, 3.4, 2.0 |
| HAProxy's p99, ms | 17.5, 19.2, 18.0 | 17.4, 16.7, 17.5 |
| The CPUs' wait for their host, s | 293, 200, 90 | 355, 194, 61 |

There the p99 follows the wait for the host. On 8 CPUs, where the keystrokes' client and host share CPUs with those of the
transfers, full turns made it worse. Three alternating runs, each the median of two:

| Version | Keystroke p99, ms | Bulk beside it, Gbit/s |
| --- | --- | --- |
| The window limit | 3.0, 1.8, 2.3 | 5.3, 4.9, 5.2 |
| Full turns: reads of 256 KiB, writes of 448 KiB | 5.8, 4.3, 4.2 | 8.5, 9.0, 8.1 |
| **Short turns: 128 KiB and 192 KiB** | 2.9, 2.8, 3.1 | 7.9, 7.4, 6.5 |

So turns are short within 2 s of an interactive message. Against the window limit, that trades 0.6 ms of the p99 for 43% more
throughput on this layout. Whether the gateway or the busier peers cause the 0.6 ms is not known. The bulk rows measure full turns.
A second tunnel socket for interactive sessions, and parking datagrams before TCP, were only reasoned about: both reorder a
connection's segments or need buffers that no window bounds.

## Scaling

With 8 gateway CPUs, at 290,000 round trips a second, the clients used 6.95 of their 7 CPUs, the gateway 7.0 of 8 and the hosts 9.5
of 12. So the load generator was the first limit. The gateway is the second: a round trip cost it 24 µs, against 16 µs on one
core, and 6.5 times needs less than 20 µs. It spent 47% below 110,000 interrupts a second, 30% in their entry alone.
Grouping still worked: 10 round trips shared a `sendmmsg`.

| CPUs of clients and hosts | Gateway CPUs | Round trips per second, three consecutive seconds | Busy: gateway, clients, hosts |
| --- | --- | --- | --- |
| 7, 12 | 8 | 182k, 195k, 236k | 6.7, 6.9, 9.3 |
| **11, 8** | 8 | 270k, 254k, 240k | 7.7, 9.7, 7.7 |
| 11, 8, hosts under `SCHED_BATCH` | 8 | 185k, 239k, 244k | 7.5, 9.5, 7.9 |
| The same | 1 | 31k, 31k, 31k | 1.0, 3.5, 1.0 |
| **7, 12** | 1 | 62k, 67k, 68k | 1.0, 2.5, 1.9 |

The layout with 11 client CPUs would show 7.7 times, because its one-core rate is half as high. The cause was not examined;
one interrupt for each request would explain it. The row uses the better layout for each size. On the second machine that gave 2.6, 3.2 and
4.5 times against 1.7, 3.4 and 3.4, and HAProxy 5.4, 7.1 and 9.1 against 3.7, 6.9 and 8.0. All three roles are now close to
saturation, so 32 CPUs cannot show much more. A network card would moderate its interrupts; none was measured.

## Sparse traffic

A quarter of `storm.yaml` on 8 CPUs (one gateway, 18,750 sessions, 75 hosts) costs the gateway 1.3 cores: 20% for its own context
switches, 17% for waking hosts and clients, and 12% for heartbeats. A message takes two wake-ups, which is the minimum. The gateway makes
9,800 `sendmmsg` calls for 9,000 client reads, so delaying pure ACKs could save little.

The first two ideas were switched within one process, in rotation, for 20 intervals of 160 ms each.

| Idea | Result | Kept |
| --- | --- | --- |
| Visit distant TCP timers at the 8 ms tick of the heartbeats | 212 ms of CPU time for each interval (quartiles 201, 217) against 211 (200, 220) | No |
| Yield every 7 ms, before the runtime preempts the loop and its monitor thread starts polling | 200 ms (190, 204) against 212. The monitor's sleeps fall from 3,400 to 230 a second, and voluntary context switches by 15% | Yes |
| `--loops 3` in place of 8 | 1.02 cores against 1.26, and 11,000 context switches a second against 17,000. One run each | An operator's choice |

Filling few loops first would get the last gain by default, but a session cannot change its loop when it becomes busy.

## Memory

The live heap is 7.5 KiB for each session, 5 KiB of it in `crypto/tls`, and the kernel has 3.8 KiB. The rest was the garbage collector's
room of 100%. With 50% from a live heap of 32 MiB on, the same workload has 18.6, 18.1 and 18.6 KiB for each session, and 315 to 324 MB
resident against 391 MB in one run before. The cost is 31 collections in place of 16, most of them in the ramp-up. The gateway's CPU time for
the run was 49.1 to 50.1 s against 49.9. A small heap keeps 100%, because a handshake's 60 KB of garbage would otherwise start a collection too often.

## Goals

Three runs of commit 6568644 on a third machine, whose CPUs waited 3 to 27 s in each run of 199 s:

| Goal | Last figure | State |
| --- | --- | --- |
| Round trips 1.4 times HAProxy | 3.3, 2.6 and 2.7 times | Met |
| Bulk 1.2 times HAProxy | Upload 1.02, 1.12, 1.10; download 1.16, 0.86, 1.11 | Missed |
| Keystroke p99 2 ms | 1.6, 1.4 and 1.3 ms, beside 4.8, 6.3 and 6.4 Gbit/s | Met |
| Memory 24 KiB | 18.0, 18.1 and 18.2 KiB in the `memory` row | Met |
| Scaling 6.5 times | 6.3, 5.7 and 6.1 times, at 276,000 to 286,000 round trips a second | Missed |
| One session at 4 Gbit/s | `connect` 4.1 to 6.7, `forward` 6.2 to 6.7 | Met |
| `scp` within 20% of a direct one | 73%, 115%, 102% | Met in two runs |
| Heartbeats under 20% of a core | 17.0%, 15.5%, 13.6%. An earlier profile had 82% of that in the kernel | Met |

Part of the better scaling ratio is a lower one-core rate: 44,000 to 49,000, against 61,000 to 63,000 for c7910fa on another machine.
Alternating on the second machine, the two versions had equal one-core rates (28k, 33k, 38k against 30k, 32k, 39k), and f1159a8 reached
62,000 to 68,000 locally. So the machine is the likely cause.

Commit 5e79be1 had 2.3 to 2.4 times HAProxy's round trips on a fourth machine, and scaled 4.6 to 5.8 times. That suggested a regression, so it alternated with e3abfb4 on one machine. Each figure is the median of two runs: 47,800, 46,800 and 53,000 round trips per CPU-second before, and 37,600, 49,900 and 63,400 after, or 2.6 to 3.1 against 2.3 to 3.0 times HAProxy. No difference is resolved. The 8-core rate was not compared.

## Earlier trials

These ran at load averages of 30 to 400, where equal configurations differed by up to 2 times. Costs are per CPU-second of the
gateway's process, and several comparisons have fewer than three runs.

### The window limit, since replaced

This was the worst gap. Even the median was 5 to 9 ms. Four downloads keep four windows of 1 MiB in the loop's tunnel
socket, which is 5 ms of work, and an answer waits behind all of it. Reordering inside the loop cannot help with a queue
in the kernel, so the queue has to be shorter. The loop now counts the bytes of each iteration and adjusts one limit, which
bounds every session's advertised window, its bytes in flight and its reads. A readable client also gets one read in
each iteration, where it had two. These parts were not measured separately.

| Iteration target, least limit | p50, ms | p90, ms | p99, ms | Bulk beside it, Gbit/s |
| --- | --- | --- | --- | --- |
| None | 7.5, 8.6, 14.9, 4.9, 6.5 | 11.1, 11.8, 32.8, 7.0, 9.4 | 13.6, 16.6, 52.0, 9.4, 13.3 | 6.4, 5.5, 2.9, 8.6, 7.0 |
| 512 KiB, 64 KiB | 1.7, 1.8, 4.5 | 2.6, 3.1, 11.7 | 4.1, 7.0, 18.0 | 3.7, 3.8, 2.1 |
| **256 KiB, 32 KiB** | 1.1, 1.5, 2.5, 1.0, 0.8 | 1.9, 4.2, 6.8, 2.0, 1.2 | 6.7, 8.4, 13.6, 5.1, 2.7 | 3.5, 2.9, 2.2, 4.3, 5.0 |
| HAProxy, beside the last four runs | 6.7 to 7.5 | 8.6 to 10.9 | 10.4 to 14.4 | About 2 in other runs |

Other programs used 12-94% of the gateway's CPU before each run, except for the last one (2.7 ms). Two other runs of the
chosen setting, which recorded no median, had a p99 of 8.2 and 14.1 ms, against 16.3 without it.

The limit costs about 40% of a saturated loop's bulk throughput, because smaller windows need more packets and system
calls for each byte. The first version applied it always, and `bulk_upload` fell to 3.3-3.6 Gbit/s per CPU-second from
4.9-6.4. Now it applies only within 2 s of an interactive message. The bulk rows therefore show the better case: a
saturated loop that also has interactive sessions, as most do, runs at the lower rate. The first keystroke after a longer
pause still meets the long queue.

A second tunnel socket for interactive sessions would keep both figures. It needs a change to how hosts choose the
gateway's port, and was only reasoned about. Queues at the host were not examined: the row's keystrokes have their own host.

### Other trials

| Idea | Result | Kept |
| --- | --- | --- |
| Group and pad the small packets for one host into one GSO message | `sendmmsg` falls from 7.6% to 3.0% of the round-trip profile. The rate does not resolve it: 27-30k against 27-29k, and 41k against 36-42k | Yes |
| AVX2 checksum | 20-32 ns for a full segment against 64-73. From 4.3% to 1.9% of the upload profile. In downloads from 5.1% to 2.0% in one profile and 6.1% in another | Yes |
| Iterations of 1 MiB in place of 4 MiB without interactive sessions, for the cache | Upload 6.1 against 6.1 Gbit/s, download 8.3 against 7.5, one run each; more time in softirq entry | No |
| A 256 KiB read-ahead buffer below the client's TLS (commit "Try a read-ahead buffer below the client's TLS") | `forward` download 3.0 and 4.2 Gbit/s, against 3.1 and 7.1 without | No |

Wrong guesses: grouping was expected to be the large gain for round trips, but the client leg's TCP and the interrupts
cost far more than the tunnel's sends. The checksum was expected to be near 10% of bulk. io_uring batches were not tried;
earlier measurements put their gain at 4%.
