# Benchmark method

`make bench` must give ratios to HAProxy that survive a noisy virtual machine, and must not flatter ovgate.
`docs/performance.md` has the resulting method. This entry has the choices and the trials.

All trials ran on a 32-CPU KVM guest (AMD EPYC, Linux 7.3, HAProxy 2.6.12, OpenSSL 3.0) that other builds and tests were
using, at load averages of 9 to 140. Equal configurations differed by up to 60% between runs, so only large effects are
resolved. Repeat the close ones on an idle machine with `--haproxy-setting` and `--haproxy-sysctl`.

## Driving ovgate

`ovgate-sim up` puts all nodes on loopback in one namespace, where the gateway would pay for its peers' receive
processing, and its nodes are not the production binary. The benchmark starts `ovgated control`, `gateway` and `host`
itself, one namespace each, and is the hypervisor of the `linux` VMs through the agents' local API. A production gateway
has no fault hook, so late updates come from a delaying TCP proxy in front of the control node.

## Whose CPU time is whose

With veth, a sender runs the receiver's stack. RPS moves that work away, but the sender then pays for inter-processor
interrupts, which earlier measurements put at 24-38% of the gateway's core. Keeping the target CPUs in their receive
softirq removes the interrupts, but makes those CPUs 100% busy, and host CPU has to be reported. So there are two steps:
the gateway's packets go to polled fabric CPUs, which bridge them and interrupt the hosts' and clients' CPUs.
This was reasoned, not compared with plain RPS again.

Busy time is wall time minus idle time. A tickless kernel measures idle time exactly, and only samples the rest.

## HAProxy's configuration

The first trials used the core's non-idle time, and were useless: at a load average above 90 one configuration gave
0.8 and 8.0 Gbit/s. The figures below are per CPU-second of the HAProxy process (`--hold haproxy`), one median for each run.

| `tune.bufsize` | Upload, Gbit/s | Download, Gbit/s |
| --- | --- | --- |
| 16 KiB (default) | 4.6, 6.2 | 5.7, 7.6 |
| 64 KiB | 5.9, 6.0 | 6.8, 7.9 |
| **256 KiB** | 6.9, 9.9, 10.3, 10.5 | 6.5, 6.8, 8.6, 10.4 |
| 1 MiB | 6.8, 9.0, 9.0, 9.3 | 7.5, 8.4, 9.0, 10.3 |
| 256 KiB, edge-triggered | 6.8, 10.0 | 9.4, 10.5 |

The last three are not distinguishable. Splice does not apply to TLS, and this kernel has no kTLS.

| Round trips per CPU-second, thousands | First series | Second series |
| --- | --- | --- |
| Default | 16.5, 17.5 | 19.9, 20.3, 21.6 |
| `tune.bufsize 4096` | 12.9, 17.7 | |
| `tune.maxpollevents 1000` | 14.3, 15.4 | |
| `tune.maxpollevents 50` | | 18.6, 20.1, 20.1 |
| `tune.runqueue-depth 1000` | 18.0, 18.9 | |
| **`tune.fd.edge-triggered on`** | 18.9, 19.7 | 20.9, 22.6, 24.7 |
| The last two together | | 19.8, 20.7, 20.9 |

| `tune.bufsize` | Keystroke p99, ms | Bulk beside it, Gbit/s | Memory, KiB per session |
| --- | --- | --- | --- |
| 1 KiB | | | 24.9 |
| **4 KiB** (keystrokes) | 9.5 (8.6-9.9) | 2.4 | |
| **16 KiB** (memory) | 15.6 (12.3-17.2) | 5.7 | 24.9 |
| 64 KiB | 42 (42-43) | 6.3 | |

The keystroke row takes the best latency, although that more than halves HAProxy's throughput.

| Stall p99 in ms, on time / late | 50 ms | 300 ms | 1 s | 3.5 s | 8 s |
| --- | --- | --- | --- | --- | --- |
| **Timeout capped at 1 s, linear for thin streams** | 210 / 1213 | 207 / 1208 | 205 / 1829 | 987 / 1988 | 1018 / 2009 |
| Also `tcp_rto_min_us=5000` (one run) | 59 / 1729 | 100 / 1700 | 802 / 2009 | 928 / 1913 | 999 / 2016 |

Earlier measurements with the cap alone had 429 ms and 823 ms on time after 300 ms and 1 s, so the linear timeouts make
two cells 2 and 4 times harder for ovgate. The 5 ms minimum wins two cells and loses three. It is not the default,
because it is far below the delayed ACK of a tenant's guest. With it, ovgate's least advantage is 3.5 times smaller.

### The session mix

| Polling, buffers | HAProxy's µs per message, one figure for each run |
| --- | --- |
| Edge-triggered, 16 KiB | 48.6, 50.6, 39.6 |
| Edge-triggered, 64 KiB | 45.9, 48.6, 45.1, 51.9, 53.4 |
| Level-triggered, 16 KiB | 31.7 |
| **Level-triggered, 64 KiB** | 42.1, and 58.3 beside other programs |

Edge-triggered polling was taken over from the saturated loop, which was probably wrong here. In four consecutive runs, the
processes' own time was 32 and 43 µs without it, and 50 and 48 with it. Most published ratios of this row predate that finding.

The first version had one client for all sessions, which shared one heartbeat datagram. Now each session has its own.
Messages are sent by a timerfd, because Go's timers would release them in batches each millisecond.

## Unfairness found and removed

- `crypto/tls` makes one system call for each record, and package `client` one for each write. HAProxy would have received
  smaller packets, so its client batches too.
- The first `connect_start` used the benchmark's executable as HAProxy's client and showed an advantage of 1.7. That
  executable needs 28 ms to start, `ovgate` 16 ms and `openssl` 9 ms. The row now uses `openssl s_client`.
- HAProxy's resume time is taken after the route is back, so lateness of the benchmark does not count against it.

## Remaining differences

- For HAProxy: a cheaper key exchange, no ticket, no audit record, no heartbeats, and checksum offload on veth.
- For ovgate: while HAProxy is measured, an ovgate gateway without sessions is on the same CPU, except in the stall,
  `memory` and `idle_cpu` rows. The broker's time is in a note of `setup_rate`, not in its figure.
- Sixteen hosts allow more batching for each destination than a fleet of 1,200 would. `--hosts` goes up to 250.
- Clients and hosts together cost more for each round trip than the gateway, so on one machine they can limit `scaling`.
- veth passes segmentation-offload packets whole. No physical network card was measured.

## Checking for a regression since 27ec689

Three alternating runs of `storm.yaml` for each commit show no difference. The first of 27ec689 missed one limit: a latency p99 of 7.8 ms before the migrations.

| | 27ec689 | 8655358 |
| --- | --- | --- |
| Wait, s | 284, 4, 12 | 17, 19, 12 |
| Stall p99 at 200 migrations a minute, ms | 8.0, 2.9, 4.6 | 3.4, 3.4, 3.0 |
| At 2,000 | 8.6, 5.8, 5.7 | 5.6, 5.2, 5.2 |
| Stall maximum at 2,000, ms | 92, 50, 44 | 45, 56, 43 |
| Gateway CPU per message, µs | 84, 73, 74 | 76, 74, 74 |

The same comparison with `make bench BENCH_FLAGS='--runs 1'` is inconclusive. 27ec689 ran only the first six benchmarks, in about 70 s, and 251f4da all of them. Two runs of 251f4da exceeded the timeout of 250 s, with waits of 189 and 278 s, and left no figures. Its third is the worst of the four in these rows, for HAProxy too. HAProxy's figures are in parentheses.

| | 27ec689 | 251f4da |
| --- | --- | --- |
| Wait, s | 12, 104, 73 | 109 |
| Stall p99, ms | 11.4 (210), 32.1 (210), 32.7 (207) | 37.2 (210) |
| Round trips per CPU-second | 64,400 (20,500), 23,400 (9,280), 23,400 (11,800) | 11,500 (7,990) |
| Upload, Gbit/s per core | 8.49 (8.22), 8.02 (7.98), 8.55 (8.55) | 3.48 (4.54) |
| Download, Gbit/s per core | 7.16 (6.52), 7.48 (6.86), 7.73 (6.45) | 2.08 (2.32) |
| New sessions per CPU-second | 1,490 (1,030), 1,530 (1,430), 1,650 (1,510) | 518 (479) |
