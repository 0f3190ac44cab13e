# Large windows for published uploads

**Problem.** Without a window scale, an upload at 80 ms got 6.4 Mbit/s, where direct TCP got 290. The scale had been removed because dropped bytes stall a client after a pause (bugs/published-small-writes-stall.md).

| Option | Result |
| --- | --- |
| Scale 6, with the socket's share taken from the session's window | 265 Mbit/s. An idle client blocks the reclaim of up to 16 MiB, without a bound for its tenant. |
| Retract an idle window | Not built. A sender without slow start after idle would lose bytes. |
| Follow the kernel's own tuning | Not built. It reacts only to a new maximum, so a window would not grow a second time. |
| A separate reservation, which doubles when half of the window passes in one round trip | Chosen. The session's window and its reclaim are unchanged. |

All such reservations get half of the growth budget, and one tenant a quarter. Each covers 1.5 buffer bytes for a window byte, and the third that compaction adds. The kernel grows no buffer beyond `tcp_rmem`, so the leg starts to compact at three quarters of that.

**Measured** on four busy cores. One run with 25 write patterns and a pause of 7 s: 387 Mbit/s, 327 in the 2 s after the resume, a longest stall of 92 ms, no drop. `published_distant`, three runs: 326 to 335 Mbit/s, and HAProxy 323 to 327.

**Wrong guess.** Twelve simultaneous uploads were expected to test a large window with a spent budget. They divided the budget, and no window exceeded 141 KiB. One client now uploads first.

**Small writers.** Linux rounds the window up to 64 bytes at each ACK, so a client that sends less for each ACK never closes it. With memory to reserve, its buffer just grows. With a spent account, the locked buffer dropped a segment after 48 to 77 KB, where scale 0 had closed the window. That takes a fraction of a second if the guest sends but does not read, since each segment is an ACK. In a pause, delayed ACKs make it take over 30 s.

| Option | Result |
| --- | --- |
| `net.ipv4.tcp_shrink_window` | Not built. It applies to every socket of the namespace, and retracts windows. |
| Lower the window with `TCP_REPAIR_WINDOW` | Not built. The client has already seen the larger one. |
| Send a raw ACK with a zero window | Not built. The kernel's next ACK opens it again. |
| Grow a compacting buffer by 128 bytes for each ACK, up to twice its unread bytes | Chosen. For this alone, an account may reach 4/3 of the free budget: 57% for a single tenant, not 50%. |

One run each on four busy cores, with `--memory-mib 256`, 400 clients that spend the account, and a pause of 100 s. Four further clients wrote 60 bytes every 45 ms:

| Version | `TCPRcvQDrop` | Their last echo after the resume, s |
| --- | --- | --- |
| Scale 0 | 0 | 0.9 to 1.1 |
| Scale 6 | 4 | 2.1 to 7.5 |
| Scale 6 with the growth | 0 | 0.7 to 0.9 |

**What remains.** By reasoning, a small writer still loses a segment once that memory is spent too, or its buffer has reached the limit of `tcp_rmem`. The short lock of a buffer with a spent account also remains. Kernels before 6.2 keep scale 0; that branch was not run.

**Other ways in at 80 ms.** Throughput is 0.95 to 1.06 times HAProxy's. The first reply takes 411 ms through the library, 166 through `forward`, 506 through `connect` and 165 through a published service. HAProxy takes about 250 with TLS, and 163 without.

## A near client's window

**Problem.** `published_bulk_upload` had 0.59 times HAProxy's rate. A client with a round trip below 0.26 ms kept the window of 64 KiB, while the gateway read 256 KiB at a time. The kernel then acknowledged each packet, and the client answered each ACK with one packet. Profiles of the gateway's CPU on three cores, one for each column:

| | 19bcf43 | 6c02e495 | HAProxy | With both changes below |
| --- | --- | --- | --- | --- |
| Upload bytes for each ACK to the client, KB | 55 | 55 | 260 | Not counted |
| Packets sent for each GB received, thousands | 42 | 41 | 23 | 24 |
| `sendmmsg` for each read | 1.5 | 1.9 | | 1.0 |
| Interrupt entry and inter-processor interrupts | 40% | 37% | 30% | 22% |
| Clearing of new socket pages | 4% | 7% | 11% | 14% |
| Copies in the kernel | 10% | 9% | 18% | 13% |
| Copies and checksums in user space | 8% | 9% | | 13% |

Gbit/s per core on 32 idle cores, with HAProxy's in parentheses. The variants ran in turn, once in each of three rounds.

| Variant | Runs | Kept |
| --- | --- | --- |
| 19bcf43 | 9.1 (14.8), 9.6 (15.7), 10.1 (15.1) | |
| 6c02e495 | 5.0 (8.8), 9.7 (16.2), 9.1 (16.2) | |
| A window of one read | 10.4 (15.7), 10.6 (15.1), 10.4 (15.4) | |
| **A window of two reads** | 11.2 (16.0), 10.4 (12.0), 10.8 (15.4) | Yes, for reads above 64 KiB |
| Shrink the buffer that the kernel has tuned | 7.0 (15.1), 8.9 (16.2), 5.6 (11.4) | No |
| That, and a window of one read | 9.0 (15.4), 10.2 (16.5), 10.8 (16.5) | No |
| That, and a window of two reads | 12.1 (18.8), 11.3 (13.7), 7.8 (9.4) | No: the gain is not resolved, and each resize locks the buffer |

**The sender's arena** held 256 KiB, which is 18 KB less than such a read with its headers. So each read took two `sendmmsg` calls and six messages, and now takes one and five. That was counted, but not timed alone. Both changes together give 11.8 to 11.9 against 9.7 to 10.4 for 19bcf43 ([runs](performance-runs.md#after-the-speed-fixes)). `TestWindowCoversTheBacklogOfANearClient` and `TestLargestClientReadLeavesInOneFlush` fail without them.

**Cost.** Such a client reserves up to 896 KiB of the windows' budget, and keeps that while it is idle.

**Wrong guess.** The kernel tunes the buffer to 1 to 5 MB, where 19bcf43 had 0.2 to 0.6, so cold pages looked like the regression. Shrinking the buffer made it worse. Larger reads that overran the arena fit the counts, but the 5 to 10% were not bisected.

**What stands in the way.** The kernel's copies and page clearing are 27% of the remaining time, so a gateway that did nothing else would reach about 44 Gbit/s. Twice HAProxy's rate needs 33. The two copies in user space (13%) and the interrupts (22%) already exceed that difference. Reading directly into the send queue would save under 10%, and was not built. `strace` shows that HAProxy does not splice in this row despite `splice-auto`: it makes one `recvfrom` and one `sendto` for each 256 KiB. Forced splicing was not measured.
