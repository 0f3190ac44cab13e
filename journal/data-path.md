# Data path

The goals are ratios to HAProxy in `make bench`. All trials ran on a 32-CPU KVM guest that other builds and tests were
using, at load averages of 30 to 400, and equal configurations differed by up to 2 times. So costs are per CPU-second
of the gateway's process (`--hold`, three consecutive seconds for each run), and small gains are shares of a `perf`
profile. Several comparisons have fewer than three runs. Repeat them on an idle machine before quoting them.

## Roofline

| Load | Unavoidable work, as a share of the present cost | Bound |
| --- | --- | --- |
| Round trip, 25 to 35 µs | Receiving two packets, with their interrupts, 35-39%; the client's `sendto` 26-34%; its `recvfrom` 5-7% | About 1.3 times the present rate |
| Upload, 6.1 Gbit/s | AES-GCM 21-24%; softirq entry 19%; kernel copies 7% | About 2 times; 27 Gbit/s for AES-GCM alone |
| Download, 7.5 Gbit/s | AES-GCM 17-24%; softirq entry 30%; kernel copies 7% | About 1.7 times |

"Softirq entry" is the own time of `handle_softirqs`, mostly below the interrupt that RPS sends for an incoming packet.
The bounds are generous: they count the rest of the kernel's TCP and UDP as free.

## Keystrokes beside bulk transfers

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

## Other trials

| Idea | Result | Kept |
| --- | --- | --- |
| Group and pad the small packets for one host into one GSO message | `sendmmsg` falls from 7.6% to 3.0% of the round-trip profile. The rate does not resolve it: 27-30k against 27-29k, and 41k against 36-42k | Yes |
| AVX2 checksum | 20-32 ns for a full segment against 64-73. From 4.3% to 1.9% of the upload profile. In downloads from 5.1% to 2.0% in one profile and 6.1% in another | Yes |
| Iterations of 1 MiB in place of 4 MiB without interactive sessions, for the cache | Upload 6.1 against 6.1 Gbit/s, download 8.3 against 7.5, one run each; more time in softirq entry | No |
| A 256 KiB read-ahead buffer below the client's TLS (commit "Try a read-ahead buffer below the client's TLS") | `forward` download 3.0 and 4.2 Gbit/s, against 3.1 and 7.1 without | No |

Wrong guesses: grouping was expected to be the large gain for round trips, but the client leg's TCP and the interrupts
cost far more than the tunnel's sends. The checksum was expected to be near 10% of bulk. io_uring batches were not tried;
earlier measurements put their gain at 4%.

## Goals

| Goal | Last figure | State |
| --- | --- | --- |
| Round trips 1.4 times HAProxy | 41k against 18.6k per process CPU-second, and 28k against 15k: 2.2 and 1.8 times, before these changes as well | Met |
| Bulk 1.2 times HAProxy | Upload 6.1 against 6.8 Gbit/s, and 7.0 against 6.3. Download 7.5 against 8.2, and 5.2 against 5.8 | Missed |
| Keystroke p99 2 ms | 2.7 ms at best, with a p90 of 1.2 ms | Missed |
| One session at 4 Gbit/s | Medians of three, up and down: `connect` 4.3 and 4.6, `forward` 6.9 and 5.6. Worst runs 2.7 and 2.3; 1.3 to 4.0 on a busier machine | Met in the quietest series |
| `scp` within 20% of a direct one | 111% (three runs); 78% in one run on a busier machine | Met in the quietest series |
| Heartbeats under 20% of a core | 22%, from 876 samples at 2 kHz in 2 s | Missed |
| Scaling 6.5 times | 0.7, and HAProxy 1.1, while other programs used the same CPUs | No valid measurement |

- **Bulk.** Both systems pay for the same cipher and the same kernel TCP on the client leg. HAProxy's guest leg has
  checksum and segmentation offload, while ovgate handles each 1,372-byte segment. An upload is also copied four times in
  user space (`memmove` 11-14%): into and out of `crypto/tls`, into the send queue and into the packet.
- **Keystrokes.** The tail grew with other programs' use of the CPUs. That their time slices cause it is likely, not shown.
- **Heartbeats.** 9,375 each second cost 23 µs each, and 82% of that is in the kernel, which sends one TCP segment and
  takes its ACK. Only a longer interval would change much, and the time to detect a lost gateway depends on it.
