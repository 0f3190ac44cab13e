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
