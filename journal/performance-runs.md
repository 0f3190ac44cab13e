# Runs of the benchmark and of the storm

## d84ed36

The runs behind `docs/performance.md`, in their order.

| | fc94469 | d84ed36 | HAProxy beside d84ed36 |
| --- | --- | --- | --- |
| `session_mix`: gateway µs per message | 44.5; 44.0; 44.8 | 50.9; 42.3; 47.0 | 51.0; 43.6; 44.4 |
| Times HAProxy | 1.18; 1.15; 0.91 | 1.00; 1.03; 0.95 |  |
| `session_mix_total`: with hosts and clients | 308; 275; 296 | 333; 238; 277 | 276; 218; 228 |
| Times HAProxy | 0.93; 0.90; 0.69 | 0.83; 0.92; 0.82 |  |
| Latency p99 in that mix, ms | 16.9; 4.9; 2.9 | 36.2; 1.6; 1.8 | 34.5; 1.7; 1.4 |
| `published_session_mix`: gateway µs per message | 48.5; 36.5; 35.8 | 41.2; 40.0; 41.6 | 40.7; 30.8; 35.2 |
| With hosts and clients | 401; 269; 272 | 266; 253; 264 | 244; 192; 215 |
| Latency p99 in that mix, ms | 128; 3.8; 1.1 | 1.1; 1.1; 1.0 | 1.4; 0.6; 0.7 |
| `stall_p99` in the cell with the least advantage, ms | 42; 22; 19 | 53; 36; 55 | 207; 207; 207 |
| `round_trips` per gateway CPU-second | 23,300; 28,200; 24,800 | 23,500; 31,300; 26,400 | 13,500; 17,900; 16,900 |
| `bulk_upload`, Gbit/s per core | 3.0; 5.1; 5.2 | 5.8; 6.7; 4.5 | 5.7; 5.5; 4.3 |
| `bulk_download`, Gbit/s per core | 6.0; 5.3; 4.6 | 4.4; 5.1; 4.2 | 2.6; 6.3; 4.7 |
| `memory` per session, KiB | 17.5; 17.5; 17.8 | 16.9; 16.9; 17.3 | 25.0; 25.0; 24.9 |
| `storm.yaml`: gateway µs per message | 95.8; 85.3; 73.6 | 74.9; 82.1; 73.7 |  |
| Hosts' µs per message | 154; 90; 77 | 94; 90; 77 |  |
| Clients' CPU time, s | 990; 918; 856 | 1,132; 947; 882 |  |
| Stall p99 at 200 migrations a minute, ms | 3,551; 12; 4.8 | 379; 47; 2.7 |  |
| Stall p99 at 2,000 a minute, ms | ∞; 27; 5.9 | 622; 46; 5.4 |  |
| Hot VMs' stall p99 at that rate, ms | ∞; 43; 41 | 62; 47; 31 |  |
| Stall maximum, ms | ∞; 85; 44 | 4,256; 122; 46 |  |
| Latency p99 without a migration at that rate, ms | 33,374; 14; 1.5 | 635; 27; 1.7 |  |
| Memory per session, KiB | 31.0; 17.9; 17.6 | 18.9; 17.4; 17.3 |  |
| Virtual CPUs' wait for physical ones, s | 3,473; 1,015; 28 | 1,752; 1,131; 17 |  |

The stall cells, in ms, for blackouts of 50 ms, 300 ms, 1 s, 3.5 s and 8 s:

| Run | On time | Late |
| --- | --- | --- |
| fc94469, 1 | 11.1, 24.7, 42.4, 44.3, 55.7 | 10.4, 18.5, 22.0, 51.2, 30.2 |
| d84ed36, 1 | 12.7, 52.8, 32.6, 69.1, 72.9 | 22.1, 29.9, 52.6, 48.0, 72.3 |
| fc94469, 2 | 16.1, 20.1, 22.0, 22.0, 51.0 | 6.01, 14.5, 17.2, 19.5, 24.9 |
| d84ed36, 2 | 12.6, 19.0, 35.8, 37.9, 39.8 | 10.9, 21.8, 52.0, 41.6, 35.4 |
| fc94469, 3 | 9.22, 16.7, 19.4, 19.4, 46.9 | 8.45, 22.1, 26.4, 15.1, 26.1 |
| d84ed36, 3 | 9.99, 21.8, 55.4, 43.1, 60.6 | 12.7, 20.6, 32.4, 37.5, 45.1 |

The new version is slower in 24 of the 30 pairs of cells. That is not diagnosed.

**`idle_cpu` is wrong on this kernel.** Over 54 s, the pinned gateway's own time was 7.8% of a core, while `/proc/stat` had that core 99.3% idle. The other rows use the same counter. In one run of `session_mix` at 70% load, the two measures mostly agreed within 12%.

# Earlier versions

"Now" below means 90b0973 or a commit shortly before it. All figures are from virtual machines with 32 AMD EPYC cores under nested virtualization, where waking a thread costs about 30 µs. `baseline` is 6d757a7, the first version, with the netstack engine.

## Cost and reconnects

| Measure | fc94469 | Now | Goal |
| --- | --- | --- | --- |
| `session_mix`: gateway µs per message (HAProxy's) | 43 (46), 47 (32) | 45 (51), 47 (40), 47 (49), 35 (45) | |
| Its advantage | 1.08, 0.67 | 1.12, 0.85, 1.04, 1.28 | 2, **missed** |
| `session_mix_total`: with hosts and clients | 241 (184), 230 (114) | 230 (204), 237 (142), 231 (185), 171 (163) | |
| Its advantage | 0.76, 0.49 | 0.89, 0.60, 0.80, 0.95 | 1.2, **missed** |
| Latency p99 in those runs, ms | 5.0 (1.4), 11.7 (0.8) | 5.9 (3.2), 7.2 (1.2), 3.7 (1.7), 2.4 (2.1) | |
| `published_session_mix`; with hosts and clients | | 43 (40); 203 (138) | |
| `session_capacity`: sessions on one core at a p99 of 5 ms | | 15,000 (26,250) | 30,000, **missed** |
| A quarter of `storm.yaml`: gateway cores after the ramp-up | 1.19, 1.07, 1.02 | 0.81, 0.69, 0.80 | Half, **missed** |
| `storm.yaml`: gateway µs per message | 77.8 | 72.3 | Half, **missed** |
| Its stall p99 at 200 and 2,000 migrations a minute; maximum, ms | 3.0 and 5.2; 73 | 2.8 and 8.6; 59 | Not worse, **missed** |
| Its latency p99 without a migration, ms | 1.7 | 2.0 to 3.0 | |
| Its memory per session, KiB | 17.6 | 18.5 | Not worse, **missed** |
| Its hosts' and clients' CPU time, s | 957 and 904 | 972 and 1,095 | Not worse, **missed** |
| 18,750 idle sessions with a client each, % of a core | 15.3, 13.9, 19.7 | 8.7, 10.2, 15.4 | 4, **missed** |

- The `session_` rows and the quarter ran on 8 CPUs of a busy machine, with a wait of 500 µs between the gateway's rounds that it does not have now. The gateway's difference in `session_mix` is not resolved.
- Except in the second run of fc94469, HAProxy polled edge-triggered, which is probably not its best setting. Those advantages may be too high.
- Only the last two runs of `session_mix` had today's smaller bursts of heartbeats.
- `storm.yaml` ran once for each version, on two quiet machines of one type. Only the new version had a client for each user, and in the quarter neither had. `journal/message-cost.md` has the profile.
- The idle row has perf samples of both versions, run at the same time on a busy machine. The core's non-idle time in three pairs was 21.5, 28.7 and 27.5% against 12.2, 11.3 and 4.2%. The clients' CPU time halved. The heartbeats' bursts have since become smaller, at a cost that is not measured (`journal/idle-sessions.md`).

## Beside HAProxy

`make bench BENCH_FLAGS='--runs 1'` on an otherwise idle machine, three runs alternating with the baseline, from before the changes since 27ec689. Its virtual CPUs waited 202, 16 and 275 s for physical ones in these runs of 207 s, and 1, 11 and 0 s in the baseline's of 60 s.

| Row | ovgate | HAProxy | Advantage | Goal | `baseline` |
| --- | --- | --- | --- | --- | --- |
| Stall p99 in the cell with the least advantage, ms | 9.2, 13.3, 9.36 | 207, 209, 208 | 22.4, 15.7, 22.2 | 20, **missed** in one run | 31.4, 44.9, 31.8 |
| 64-byte round trips per gateway CPU-second | 43,300, 42,200, 43,300 | 18,200, 17,800, 18,700 | 2.4, 2.4, 2.3 | 1.4 | 19,600, 12,100, 24,500 |
| Upload, Gbit/s per core | 7.88, 5.62, 8.29 | 7.39, 5.09, 7.95 | 1.07, 1.10, 1.04 | 1.2, **missed** | 2.52, 2.53, 2.86 |
| Download, Gbit/s per core | 6.8, 4.53, 7.45 | 6.66, 5.52, 6.47 | 1.02, 0.82, 1.15 | 1.2, **missed** | 1.56, 1.45, 1.57 |
| Memory per session, KiB | 18.5, 17.5, 17.8 | 24.9, 24.9, 25 | 1.35, 1.42, 1.40 | above 1 | 32.1, 31.3, 31.9 |
| Keystroke p99 beside bulk transfers, ms | 3.41, 1.75, 1.54 | 15.5, 14.6, 15.3 | 4.5, 8.3, 9.9 | 2 ms, **missed** in one run | |
| Those transfers, Gbit/s | 5.13, 4.76, 6.53 | 1.25, 1.6, 1.6 | 4.1, 3.0, 4.1 | | |
| Round trips per second on 1 core | 49,800, 42,000, 55,200 | 18,000, 18,600, 18,800 | 2.8, 2.3, 2.9 | | |
| Round trips per second on 8 cores | 247,000, 244,000, 255,000 | 125,000, 125,000, 132,000 | 1.98, 1.96, 1.93 | | |
| Scaling from 1 to 8 cores | 4.95, 5.8, 4.62 | 6.95, 6.69, 7.04 | 0.71, 0.87, 0.66 | 6.5 times, **missed** | |
| 18,750 idle sessions, % of a core | 20.6, 18.1, 14.5 | 0.499, 0.5, 0.5 | 0.02, 0.03, 0.03 | 20%, **missed** in one run | |
| `connect` upload, Gbit/s | 2.39, 4.1, 4.36 | 2.85, 4.32, 5.55 | 0.84, 0.95, 0.79 | 4 Gbit/s, **missed** in one run | |
| `connect` download, Gbit/s | 2.16, 4.67, 6.92 | 2.52, 4.48, 6.59 | 0.86, 1.04, 1.05 | 4 Gbit/s, **missed** in one run | |
| `forward` upload, Gbit/s | 5.34, 5.64, 6.87 | 4.62, 4.68, 8.77 | 1.16, 1.21, 0.78 | 4 Gbit/s | |
| `forward` download, Gbit/s | 4.13, 5.54, 7.16 | 3.81, 4.09, 4.47 | 1.08, 1.35, 1.60 | 4 Gbit/s | |
| `scp`, Gbit/s | 1.23, 1.94, 2.19 | 1.63, 1.71, 2.21 | 0.76, 1.14, 0.99 | 80% of a direct one, **missed** in one run: 78%, 113%, 113% | |
| New sessions per gateway CPU-second | 1,610, 1,460, 1,590 | 1,440, 1,480, 1,410 | 1.12, 0.98, 1.12 | | |
| Session setup, median, ms | 4.03, 4.72, 4.15 | 1.84, 2.18, 1.97 | 0.46, 0.46, 0.47 | | |
| Start of `connect` to its first echo, median, ms | 13.7, 14.4, 15.2 | 19, 19.7, 22.7 | 1.39, 1.37, 1.49 | | |
| Published: stall p99 in the cell with the least advantage, ms | 18.2, 9.64, 47.4 | 209, 212, 212 | 11.5, 22.0, 4.5 | | |
| Published: round trips per gateway CPU-second | 42,700, 68,400, 47,600 | 19,400, 25,400, 19,200 | 2.2, 2.7, 2.5 | | |
| Published: upload, Gbit/s per core | 10.7, 8.71, 9.86 | 15.7, 16.8, 14.5 | 0.69, 0.52, 0.68 | | |
| Published: download, Gbit/s per core | 8.64, 11.5, 9.63 | 17, 16.7, 14.9 | 0.51, 0.69, 0.65 | | |
| Published: connections per gateway CPU-second | 6,340, 8,040, 4,480 | 6,640, 8,180, 5,930 | 0.95, 0.98, 0.76 | | |

- In all ten stall cells, ovgate's p99 was 4 to 22 ms, the baseline's 6 to 119 ms, and HAProxy's 204 to 2,020 ms.
- The bulk rows have no interactive traffic. A saturated loop that also has some makes smaller reads and writes, which costs about 13% of its throughput.
- The 8-core rate is limited by the gateway, the hosts and the load generator together. The one-core rate has been between 42,000 and 68,000 on quiet machines of this type, and the ratio varies with it.
- HAProxy sends no heartbeats to idle clients, and so cannot tell them that it has died.
- A new session also costs the broker 0.25 to 0.31 ms of CPU time.
- HAProxy splices plain TCP in the kernel, which a guest leg in user space cannot.
- At 251f4da, on a machine shared with other tenants, two of three runs exceeded a timeout of 250 s, with waits of 189 and 278 s. The third, with a wait of 109 s, had 11,500 round trips per CPU-second (HAProxy 7,990) and **missed** the goals for stall (37 ms against 210), upload and download per core (3.5 and 2.1 Gbit/s against 4.5 and 2.3), scaling (5.1), `forward` (3.1 and 1.7 Gbit/s) and `scp` (40%). `journal/benchmark-method.md` compares it with 27ec689.

## Migration storm

`ovgate-sim run workloads/storm.yaml`: 75,000 sessions and 10,000 VMs, with gateways, hosts and clients on one machine. Each of three runs of 190 s at 8655358 met every limit of the workload. None of the baseline's did; they are from an earlier series on another machine of this type.

| | First, second and third run | Goal | `baseline` |
| --- | --- | --- | --- |
| Virtual CPUs' wait for physical ones, s | 17; 19; 12 | | 107; 20; 2 |
| Lost sessions, wrong bytes and all other counts | 0; 0; 0 | 0 | 0; 0; 0 |
| Stall p50 at 200 migrations a minute, ms | 0.8; 0.8; 0.8 | | 7.3; 5.0; 4.1 |
| Stall p99 at that rate, ms | 3.4; 3.4; 3.0 | 10 | 48.5; 31.8; 25.5 |
| Stall maximum at that rate, ms | 52; 50; 44 | 200 | 195; 142; 120 |
| Stall p50 at 2,000 a minute, ms | 0.8; 0.8; 0.8 | | 7.9; 5.5; 5.2 |
| Stall p99 at that rate, ms | 5.6; 5.2; 5.2 | 10 | 50.2; 32.6; 29.4 |
| Stall maximum at that rate, ms | 45; 56; 43 | 200 | 236; 163; 215 |
| Latency p99 without a migration, at that rate, ms | 1.6; 1.6; 1.6 | 5 | 40.2; 26.0; 23.8 |
| Connect p99, ms | 10; 10; 10 | 50 | 114; 73; 63 |
| Gateway memory per session, KiB | 17.6; 17.6; 17.6 | 24 | 40.1; 40.1; 39.8 |
| Gateway CPU per message, µs | 76; 74; 74 | | 137; 138; 139 |
| Hosts' CPU time, guests included, s | 922; 883; 891 | | 1,669; 1,617; 1,584 |
| Client generator lag p99, which counts as stall, ms | 0.96; 0.95; 0.91 | 1 | 8.8; 5.6; 4.5 |
| Restore overruns, and the longest in ms | none; none; none | 50 ms | 9, 4.8; 1, 1.3; none |

Each commit runs with its own simulator, so part of the gain is the simulator's. The latencies also follow the CPUs' wait: in a run with a wait of 462 s, the stall at 2,000 a minute had a p99 of 77 ms and a maximum of 655 ms, which **missed** the goals.

The p50 and p99 leave out the two VMs with 750 and 1,500 sessions. The plot includes them, and they make most of its tail. It is from the better of two runs of an earlier commit on another machine, which met every limit with a wait of 106 s and a stall p99 of 2.9 and 5.5 ms. `bench/stall.gnuplot` draws it from `--samples`.

![Stall distribution](stall.png)

## The TLS records, beside 19bcf43

On four shared cores the mix had cost 77 to 107 µs a message against 67 to 73 for 19bcf43, in all three pairs, which looked like a regression. On an idle machine with 32 cores it is none: 37.7, 36.9 and 36.5 µs at 3b941ff9 against 39.8, 38.4 and 34.7. `docs/performance.md` has all rows. They replace these of d84ed36, which had OpenSSL 3.0, no interrupt moderation and windows of 5 s:

| | fc94469 | d84ed36 | HAProxy | Goal |
| --- | --- | --- | --- | --- |
| `session_mix`: gateway µs per message | 44.5 (44.0 to 44.8) | 47.0 (42.3 to 50.9) | 44.4 (43.6 to 51.0) | |
| Times HAProxy | 1.15 (0.91 to 1.18) | 1.00 (0.95 to 1.03) | | 2, **missed** |
| `session_mix_total`: with hosts and clients | 296 (275 to 308) | 277 (238 to 333) | 228 (218 to 276) | |
| Times HAProxy | 0.90 (0.69 to 0.93) | 0.83 (0.82 to 0.92) | | 1.2, **missed** |
| Latency p99 in that mix, ms | 4.9 (2.9 to 16.9) | 1.8 (1.6 to 36.2) | 1.7 (1.4 to 34.5) | |
| `round_trips` per gateway CPU-second | 24,800 (23,300 to 28,200) | 26,400 (23,500 to 31,300) | 16,900 (13,500 to 17,900) | 1.4 times |
| `bulk_upload`, Gbit/s per core | 5.1 (3.0 to 5.2) | 5.8 (4.5 to 6.7) | 5.5 (4.3 to 5.7) | 1.2 times, **missed** |
| `bulk_download`, Gbit/s per core | 5.3 (4.6 to 6.0) | 4.4 (4.2 to 5.1) | 4.7 (2.6 to 6.3) | 1.2 times, **missed** |
| `memory` per session, KiB | 17.5 (17.5 to 17.8) | 16.9 (16.9 to 17.3) | 25.0 (24.9 to 25.0) | Below HAProxy |

## The storm with failover, limits and degraded gateways

Three runs of `storm.yaml` at d1116cf1 on an idle machine with 32 cores, without alternating runs of an older version. All passed, and lost no session.

| | First, second and third run |
| --- | --- |
| Virtual CPUs' wait for physical ones, s | 49; 2; 5 |
| Stall p99 at 200 migrations a minute, ms | 5.0; 3.2; 3.6 |
| Stall maximum at that rate, ms | 85; 63; 59 |
| Stall p99 at 2,000 a minute, ms | 5.4; 5.6; 6.0 |
| Hot VMs' p99 at that rate, ms | 63; 33; 61 |
| Stall maximum at that rate, ms | 78; 41; 72 |
| Gateway and host µs per message | 78 and 86; 74 and 79; 75 and 82 |
| Gateway memory per session, KiB | 15.8; 15.8; 15.9 |
