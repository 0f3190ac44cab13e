# Runs of the benchmark and of the storm

## 3b2b42c7

The runs behind `docs/performance.md`. Each series had a fresh machine with 32 cores, began with the older version, and had no warm-up. No run was discarded.

### The storm

`docs/performance.md` lists all twelve runs. These are their further figures, in the same order.

| | 19bcf43 | 3b2b42c7 | 6d757a7 | 3b2b42c7 |
| --- | --- | --- | --- | --- |
| Virtual CPUs' wait for physical ones, s | 1,357; 90; 2 | 1,088; 3; 2 | 2,649; 501; 308 | 992; 418; 156 |
| Client generator lag p99, ms | 3,608; 0.95; 0.79 | 9.3; 0.76; 0.79 | 2,649; 26; 29 | 22; 7.1; 4.6 |
| Latency p99 before the migrations, ms | 2.4; 2.5; 1.2 | 160; 1.2; 1.1 | 4,535; 116; 26 | 333; 1.3; 2.1 |
| The same at 200 migrations a minute | 1,918; 1.5; 1.2 | 33; 1.3; 1.3 | 4,521; 100; 71 | 16; 8.8; 26 |
| Typical stall at 2,000 a minute, ms | 21,952; 1.2; 1.2 | 2.5; 1.1; 1.1 | 43; 43; 44 | 4.7; 6.9; 1.2 |
| Hot VMs' stall p50 at that rate, ms | 8,654; 18; 25 | 0.5; 4.0; 36 | 38; 168; 94 | 35; 1.3; 4.8 |
| Clients' CPU time, s | 1,274; 889; 856 | 987; 874; 896 | 1,267; 979; 995 | 1,044; 957; 941 |
| Control nodes' CPU time, s | 295; 191; 183 | 221; 188; 191 | 538; 193; 190 | 256; 211; 201 |
| Guests' retransmission timeouts | 380,829; 4,566; 4,566 | 4,501; 4,538; 4,538 | 110,529; 35,577; 4,969 | 4,318; 4,531; 4,533 |

- The first run of 19bcf43 did not recover from its overload: the kernel dropped 2.1 million UDP packets, and it ended with 3,234 silent hangs, 1,239 unreachable overlays, 435 leaked sessions, 3 assignments without coverage and 62.9 million `wrong_bytes`, a count that includes frames that never arrived. 3b2b42c7 had no such count at a similar wait. One pair does not show that it is more robust, since the waits fall in different phases.
- The first run of 6d757a7 had 22,621 lost sessions, 217,414 silent hangs and 218 million `wrong_bytes`. The other two leaked 1 and 2 sessions.
- In the first run of 3b2b42c7 beside it, only 53,618 sessions were open 2 s after the ramp-up.
- The goals at 2,000 migrations a minute, a p99 of 4 ms and a maximum of 30 ms, are missed in the undisturbed runs too. Their maxima are the hot VMs'.

### The benchmark

The benchmark program of 3b2b42c7 measured both versions' binaries, so both had the new `client` package in the load generator. All commands had `--runs 1 --openssl-lib` with OpenSSL 3.6.5. A run took 300 s: the stall rows with `--duration 3s`; then `idle_cpu` on 16 CPUs beside the distant rows, with `--duration 3s`, on the other 16; then the rest with `--duration 2s`.

The virtual CPUs waited 14, 430 and 142 s in the runs of 19bcf43, and 177, 45 and 5 s in those of 3b2b42c7. A direct `scp` had 1.86, 2.08 and 2.38 Gbit/s in the first, and 1.26, 2.13 and 2.01 in the second. The benchmark noted 12 to 13% of foreign load before `connect` in the first run of 19bcf43, and before `published_bulk_upload` in its third. No row failed. The units are those of `docs/performance.md`.

The mixes and `memory_ssl30`, which is `memory` beside the system's OpenSSL 3.0, are a series of their own on all 32 CPUs, with `--mix-duration 20s --interrupt-interval 250us`. Its waits were 3, 4 and 6 s for 19bcf43, and 17, 26 and 7 s for 3b2b42c7.

Five rows were worse than 19bcf43's in all three runs, so they got three more pairs, whose waits were at most 3 s. Those are the fourth to sixth figures. `bulk_upload` was then better in all three, and the ranges of `published_session_mix` overlapped. `published_bulk_upload` and `connect_start` were again worse in all three, and so was the download through `connect`, by 3 to 5%.

| Row | 19bcf43 | HAProxy beside it | 3b2b42c7 | HAProxy beside it |
| --- | --- | --- | --- | --- |
| `stall_p99` | 16.7; 36.1; 59.7 | 208; 206; 211 | 9.76; 12.1; 11.4 | 208; 206; 207 |
| `stall_p99_50ms` | 6.85; 18.1; 41.3 | 208; 209; 212 | 5.13; 6.46; 11.4 | 208; 207; 207 |
| `stall_p99_300ms` | 12; 25.6; 44 | 207; 208; 212 | 8.87; 8.16; 8.88 | 207; 207; 206 |
| `stall_p99_1000ms` | 16.7; 36.1; 59.7 | 208; 206; 211 | 9.76; 12.1; 9.93 | 208; 206; 207 |
| `stall_p99_3500ms` | 24.1; 47.7; 50.3 | 1,022; 989; 996 | 11; 13.7; 15.4 | 986; 964; 963 |
| `stall_p99_8000ms` | 24.8; 41.3; 27.2 | 1,025; 1,002; 1,016 | 15.5; 14.5; 15.9 | 1,001; 1,011; 1,024 |
| `stall_p99_50ms_late` | 6.98; 27.4; 39.7 | 1,211; 1,701; 1,701 | 6.21; 7.17; 5.65 | 1,210; 1,206; 1,207 |
| `stall_p99_300ms_late` | 11.7; 22.3; 50.9 | 1,212; 1,219; 1,219 | 16.6; 10.1; 9.33 | 1,209; 1,203; 1,207 |
| `stall_p99_1000ms_late` | 16.3; 33.9; 49.5 | 1,826; 1,834; 1,813 | 9.9; 11.1; 20.1 | 1,819; 1,814; 1,812 |
| `stall_p99_3500ms_late` | 26.4; 58.6; 57.4 | 1,900; 1,974; 1,995 | 14.4; 9.06; 10.5 | 1,969; 1,934; 1,983 |
| `stall_p99_8000ms_late` | 38.6; 34.8; 29.4 | 2,018; 2,024; 1,999 | 15.6; 14.7; 19.7 | 2,021; 2,017; 1,997 |
| `published_stall_p99` | 19.1; 41.3; 30.9 | 205; 211; 207 | 12.4; 13.4; 11.6 | 208; 208; 207 |
| `published_stall_p99_50ms` | 7.79; 22.4; 7.61 | 207; 210; 206 | 6.74; 9.74; 9.52 | 206; 206; 206 |
| `published_stall_p99_300ms` | 12.1; 38.8; 30.9 | 205; 209; 207 | 8.22; 8.28; 8.7 | 207; 205; 207 |
| `published_stall_p99_1000ms` | 19.1; 41.3; 18.8 | 205; 211; 208 | 12.4; 13.4; 11.6 | 208; 208; 207 |
| `published_stall_p99_3500ms` | 24.1; 44.2; 30.6 | 943; 970; 988 | 11.3; 11.6; 12.4 | 977; 996; 946 |
| `published_stall_p99_8000ms` | 29.2; 66.5; 37.1 | 1,008; 1,006; 1,026 | 17.2; 17.1; 14.7 | 1,015; 1,003; 1,027 |
| `published_stall_p99_50ms_late` | 6.15; 19.4; 10.3 | 1,207; 1,684; 1,209 | 8.09; 6.78; 9.73 | 1,210; 1,208; 1,207 |
| `published_stall_p99_300ms_late` | 9.86; 55.4; 10.7 | 1,207; 1,205; 1,207 | 8.97; 9.38; 12 | 1,208; 1,206; 1,206 |
| `published_stall_p99_1000ms_late` | 15.1; 36.6; 17.2 | 1,821; 1,825; 1,817 | 9.27; 10.4; 10.1 | 1,830; 1,822; 1,830 |
| `published_stall_p99_3500ms_late` | 23.2; 33.9; 27.8 | 1,964; 1,979; 1,964 | 11.2; 10.9; 10.9 | 1,967; 1,996; 1,988 |
| `published_stall_p99_8000ms_late` | 28.1; 36.7; 28.5 | 2,003; 2,030; 2,019 | 14.5; 17.4; 20.3 | 2,003; 2,007; 2,013 |
| `idle_cpu` | 7.59; 10.3; 8.48 | 0.499; 0.649; 0.499 | 7.79; 8.04; 8.11 | 0.499; 0.499; 0.499 |
| `distant_library_upload` | 341; 335; 327 | 318; 330; 324 | 338; 343; 333 | 323; 335; 317 |
| `distant_library_download` | 332; 336; 331 | 319; 325; 310 | 325; 323; 326 | 322; 316; 331 |
| `distant_library_first_reply` | 409; 418; 409 | 246; 252; 246 | 408; 408; 410 | 245; 245; 245 |
| `distant_forward_upload` | 346; 327; 333 | 327; 316; 332 | 344; 344; 337 | 318; 349; 326 |
| `distant_forward_download` | 359; 333; 358 | 325; 332; 314 | 339; 326; 335 | 334; 329; 334 |
| `distant_forward_first_reply` | 165; 168; 166 | 246; 251; 246 | 165; 165; 165 | 245; 245; 246 |
| `distant_connect_upload` | 349; 345; 335 | 329; 319; 344 | 344; 327; 324 | 355; 338; 310 |
| `distant_connect_download` | 336; 341; 337 | 326; 326; 335 | 331; 336; 322 | 323; 313; 319 |
| `distant_connect_first_reply` | 498; 503; 500 | 255; 256; 256 | 502; 501; 503 | 256; 254; 257 |
| `published_distant_tcp_upload` | 5.59; 5.59; 5.59 | 324; 330; 338 | 333; 321; 321 | 347; 347; 314 |
| `published_distant_tcp_download` | 353; 333; 336 | 340; 345; 362 | 342; 333; 334 | 345; 338; 337 |
| `published_distant_tcp_first_reply` | 164; 167; 164 | 163; 163; 163 | 164; 165; 165 | 163; 163; 163 |
| `round_trips` | 41,034; 44,282; 43,253 | 16,372; 17,995; 17,433 | 43,233; 47,443; 47,459 | 16,123; 16,715; 17,536 |
| `bulk_upload` | 7.85; 8.12; 7.98; 7.75; 7.8; 7.91 | 6.84; 7.69; 7.65; 7.69; 7.7; 7.95 | 6.81; 7.51; 7.6; 8.79; 8.16; 8.09 | 6.26; 7.4; 7.7; 7.41; 7.38; 7.7 |
| `bulk_download` | 5.56; 7.13; 7.57 | 5.67; 6.39; 6.84 | 5.76; 6.51; 6.8 | 5.73; 5.48; 5.96 |
| `memory` | 17.7; 17.1; 17.3 | 38.3; 38.3; 38.3 | 12.5; 11.9; 12.4 | 38.4; 38.3; 38.3 |
| `memory_kernel_part` | 3.84; 3.84; 3.84 | 7.67; 7.67; 7.67 | 3.84; 3.84; 3.84 | 7.67; 7.67; 7.67 |
| `setup_rate` | 961; 1,096; 1,487 | 1,235; 1,365; 1,423 | 1,154; 1,175; 1,262 | 1,269; 1,237; 1,325 |
| `setup_latency_p50` | 7.3; 4.52; 4.62 | 2.06; 2.23; 1.99 | 5.4; 5.53; 5.3 | 2.03; 2.05; 2.18 |
| `scaling_rate_1` | 29,605; 41,423; 41,026 | 17,241; 17,915; 19,738 | 36,262; 44,306; 33,342 | 14,228; 15,374; 13,907 |
| `scaling_rate_8` | 217,630; 235,573; 256,791 | 119,841; 123,046; 137,294 | 251,577; 232,662; 253,157 | 105,354; 125,994; 134,253 |
| `scaling` | 7.35; 5.69; 6.26 | 6.95; 6.87; 6.96 | 6.94; 5.25; 7.59 | 7.4; 8.2; 9.65 |
| `connect_upload` | 3.92; 4.31; 4.64; 4.26; 4.57; 4.46 | 4.22; 5.17; 6.15; 5.06; 5.16; 5.68 | 3.55; 4.71; 4.05; 3.85; 4.09; 4.3 | 4.56; 4.79; 4.74; 5.21; 5.35; 5.02 |
| `connect_download` | 6.36; 6.11; 7.28; 6.52; 6.21; 6.66 | 3.06; 5.51; 6.06; 5.34; 5.59; 5.98 | 2.79; 5.79; 5.37; 6.17; 6.05; 6.37 | 4.1; 4.31; 4.86; 5.39; 5.91; 6.44 |
| `forward_upload` | 5.28; 6.65; 7.12 | 7.72; 8.76; 8.77 | 5.82; 5.21; 5.67 | 5.01; 7; 6.51 |
| `forward_download` | 5.91; 6.85; 6.54 | 3.57; 4.82; 5.79 | 4.22; 6.26; 6 | 4.09; 4.15; 5.25 |
| `scp` | 2.22; 2.4; 2.3 | 1.44; 1.98; 2.18 | 0.906; 1.84; 2.33 | 1.13; 1.67; 2.2 |
| `keystroke_p99` | 5.09; 1.65; 1.68 | 33.5; 14.8; 13.4 | 4.98; 2.86; 1.53 | 19.7; 16.6; 16.6 |
| `keystroke_bulk` | 4.92; 5.31; 6.61 | 1.37; 1.46; 1.75 | 4.6; 5.71; 6.4 | 1.16; 1.37; 1.59 |
| `connect_start_p50` | 14.6; 14.5; 11.4; 12.5; 12; 10.4 | 12.4; 11.9; 10.1; 11.2; 11.4; 9.33 | 16.4; 17.4; 15.6; 15.1; 14.3; 13.5 | 12.1; 12.1; 12.2; 10.5; 10.5; 10.1 |
| `published_round_trips` | 30,798; 47,061; 49,969 | 14,882; 23,744; 24,756 | 41,642; 36,964; 47,005 | 17,648; 20,102; 22,570 |
| `published_bulk_upload` | 10.1; 10.5; 10.4; 9.84; 10.4; 11 | 16.9; 16.5; 16.8; 12.8; 15.4; 16 | 6.91; 8.59; 9.3; 9.62; 9.26; 9.54 | 12.5; 14.3; 16; 15.7; 16; 16.2 |
| `published_bulk_download` | 9.82; 9.82; 9.88 | 13.2; 15.5; 14.8 | 7.12; 9.67; 9.78 | 11.9; 12.9; 18.1 |
| `published_connections` | 5,947; 6,664; 6,640 | 5,051; 7,911; 7,690 | 4,723; 4,970; 6,337 | 5,378; 5,088; 8,089 |
| `session_mix` | 37.3; 33.5; 37.7 | 34; 35.9; 40.6 | 33.96; 36.18; 34.99 | 40.11; 40.89; 39.14 |
| `session_mix_total` | 309; 282.6; 306.5 | 232.3; 242.2; 264 | 289.8; 302.2; 293.9 | 254.9; 263.5; 254.9 |
| `session_mix_p99` | 3.77; 3.23; 3.09 | 1.23; 1.54; 1.76 | 2.75; 2.9; 2.84 | 1.57; 9.21; 1.63 |
| `published_session_mix` | 29.2; 31; 31.4; 34.3; 29.7; 33.4 | 25; 25.5; 26.4; 30.2; 26.7; 24.5 | 35.7; 35.85; 33.96; 32.9; 34.7; 33.6 | 25.9; 26.46; 26.99; 26.3; 28.4; 26.4 |
| `published_session_mix_total` | 262.2; 263.7; 270; 296.1; 257.2; 280.2 | 212; 212.7; 218; 243.6; 224.3; 219.9 | 295.1; 305.2; 279.8; 277.9; 289.1; 273.4 | 219.4; 220.6; 229.7; 218.6; 236.2; 222.9 |
| `published_session_mix_p99` | 2.42; 2.46; 2.46; 2.65; 2.44; 2.44 | 0.78; 0.83; 0.78; 0.84; 0.79; 0.78 | 2.58; 2.54; 2.48; 2.44; 2.44; 2.41 | 0.83; 0.82; 0.82; 0.81; 0.82; 0.79 |
| `memory_ssl30` | 17.58; 17.38; 17.02 | 24.94; 24.93; 24.95 | 12.05; 12.47; 12.16 | 24.93; 24.94; 24.93 |

The benchmark has no direct TCP connection at 80 ms. The published upload's goal, 90% of one, is judged against HAProxy's spliced connection.

### The kernel fast path

Each run of 3b2b42c7 in the mixes' series had `session_mix` without and with `--host-flag=--fast-path-device=eth0`, then `round_trips` with `--duration 3s` in the same order, then the published mix. HAProxy's figures are in parentheses.

| | Without | With |
| --- | --- | --- |
| Mix: gateway µs per message | 34.0 (40.1); 36.2 (40.9); 35.0 (39.1) | 38.2 (37.4); 40.9 (41.9); 34.9 (33.1) |
| Hosts and guests | 119 (79); 117 (85); 114 (79) | 132 (82); 140 (84); 113 (68) |
| Clients | 136 (135); 150 (138); 145 (137) | 155 (130); 164 (145); 145 (125) |
| Total | 290 (255); 302 (264); 294 (255) | 325 (249); 344 (271); 293 (226) |
| Latency p99, ms | 2.8 (1.6); 2.9 (9.2); 2.8 (1.6) | 5.9 (1.7); 5.6 (1.7); 5.0 (1.1) |
| Round trips per gateway CPU-second | 38,225 (16,386); 38,131 (14,189); 53,450 (15,651) | 41,289 (13,297); 39,810 (14,288); 47,164 (17,013) |
| Hosts' µs for each | 41.3 (116); 43.7 (130); 34.8 (119) | 40.2 (122); 41.5 (126); 37.0 (116) |

The [earlier gain of 11 to 19%](host-fast-path.md) on the mix did not appear. That measurement had 8,000 sessions on 4 busy CPUs and counted profile samples, and this one 18,750 on 32 idle CPUs and counts non-idle time. The cause of the difference is not traced. `fast_path_packets_total` was not read, so the fast path may have carried few packets. The order was the same in each run.

## Tables that `docs/performance.md` had before 3b2b42c7

fc94469 is version 0.1.0.

### Cost

Medians and ranges of three runs of 3b941ff9, alternating with 19bcf43 on an otherwise idle machine. The advantage is the ratio to HAProxy 2.6.12 with OpenSSL 3.6.5 in the same run, and is above 1 where ovgate is better.

| | 19bcf43 | 3b941ff9 | HAProxy | Advantage | Goal |
| --- | --- | --- | --- | --- | --- |
| `session_mix`: gateway µs per message | 38.4 (34.7 to 39.8) | 36.9 (36.5 to 37.7) | 34.0 (33.7 to 37.3) | 0.93 (0.92 to 0.99) | 1.2, **missed** |
| `session_mix_total`: with hosts and clients | 287 (270 to 289) | 281 (279 to 282) | 219 (217 to 221) | 0.78 (0.78 to 0.78) | 1.0, **missed** |
| Latency p99 in that mix, ms | 3.8 (3.2 to 5.4) | 3.3 (3.3 to 3.8) | 1.5 (1.4 to 1.7) | 0.44 (0.42 to 0.46) | |
| `round_trips` per gateway CPU-second | 40,500 (39,500 to 44,700) | 46,500 (41,500 to 54,100) | 16,100 (14,200 to 17,600) | 2.91 (2.64 to 3.36) | 2.7, missed once |
| `bulk_upload`, Gbit/s per core | 6.6 (6.5 to 7.0) | 7.6 (7.1 to 8.5) | 7.4 (6.8 to 7.7) | 1.10 (0.97 to 1.12) | 1.3, **missed** |
| `bulk_download`, Gbit/s per core | 6.3 (5.4 to 6.7) | 6.1 (5.8 to 6.4) | 5.9 (5.3 to 6.2) | 1.09 (0.99 to 1.09) | 1.3, **missed** |
| `setup`: new sessions per gateway CPU-second | 1,150 (960 to 1,490) | 1,270 (1,150 to 1,400) | 1,420 (1,380 to 1,430) | 0.92 (0.81 to 0.98) | |
| `memory` per session, KiB | 17.3 (17.2 to 17.5) | 11.8 (11.6 to 11.9) | 38.3, or 25 with OpenSSL 3.0 | 3.2, or 2.1 | 2.2, **missed** against 3.0 |

The mix ran with `--mix-duration 15s --interrupt-interval 250us` on 16 CPUs, and the other rows at the same time on the remaining 16. HAProxy's memory with OpenSSL 3.0 is from other runs.

### Stalls and published services

Medians and ranges of three runs of d84ed36, alternating with fc94469. HAProxy's figures are from the runs of d84ed36.

| | fc94469 | d84ed36 | HAProxy | Goal |
| --- | --- | --- | --- | --- |
| `published_session_mix`: gateway µs per message | 36.5 (35.8 to 48.5) | 41.2 (40.0 to 41.6) | 35.2 (30.8 to 40.7) | |
| With hosts and clients | 272 (269 to 401) | 264 (253 to 266) | 215 (192 to 244) | |
| Latency p99 in that mix, ms | 3.8 (1.1 to 128) | 1.1 (1.0 to 1.1) | 0.7 (0.6 to 1.4) | |
| `stall_p99` in the cell with the least advantage, ms | 22 (19 to 42) | 53 (36 to 55) | 207 (207 to 207) | A twentieth of HAProxy, **missed** |
| 18,750 idle sessions: process time in two runs, % of a core | 13.1 and 17.4 | 7.8 and 9.9 | | 4, **missed** |
| `storm.yaml`: gateway µs per message | 85.3 (73.6 to 95.8) | 74.9 (73.7 to 82.1) | | Half, **missed** |
| Hosts' µs per message | 90 (77 to 154) | 90 (77 to 94) | | Not worse |
| Clients' CPU time, s | 918 (856 to 990) | 947 (882 to 1,132) | | Not worse, **missed** |
| Stall p99 at 200 migrations a minute, ms | 12 (4.8 to 3,551) | 47 (2.7 to 379) | | 10, **missed** twice |
| Stall p99 at 2,000 a minute, ms | 27 (5.9 to ∞) | 46 (5.4 to 622) | | 10, **missed** twice |
| Hot VMs' stall p99 at that rate, ms | 43 (41 to ∞) | 47 (31 to 62) | | |
| Stall maximum, ms | 85 (44 to ∞) | 122 (46 to 4,256) | | 200, **missed** once |
| Latency p99 without a migration at that rate, ms | 14 (1.5 to 33,374) | 27 (1.7 to 635) | | 5, **missed** twice |
| Memory per session, KiB | 17.9 (17.6 to 31.0) | 17.4 (17.3 to 18.9) | | 24 |
| Virtual CPUs' wait for physical ones, s | 1,015 (28 to 3,473) | 1,131 (17 to 1,752) | | |

| Rows | Command | CPUs |
| --- | --- | --- |
| The published mix | `make bench BENCH_FLAGS='--rows NAME --runs 1 --duration 5s'` | 16, after each storm, beside another mix on the remaining ones |
| `stall_p99` to the idle sessions | The same with `--duration 3s` | 6, beside other load on the remaining ones |
| `storm.yaml` | `ovgate-sim run workloads/storm.yaml` | 32 |

- `storm.yaml` has 75,000 sessions and 10,000 VMs. Its p99 leaves out the two hot VMs, which have 750 and 1,500 sessions. Each version runs with its own simulator, and only the new one gives each user a client. It also ran the hosts at nice 10 and the other nodes at nice 2, which today's simulator does not.
- **Only the third pair of storms had its CPUs**, and only it passed. It supplies the low end of every range, so the gateway's cost is the same in both versions. In the first pair, both broke the 2 s limit for a stall. No run lost a session. The waits include the mixes.
- **`stall_p99` is worse than fc94469's**, mostly after blackouts of 1 s or more. The cause is not known.
- The idle figures are the process's time, because this kernel counts most short bursts of work as a CPU's idle time. HAProxy sends no heartbeats to idle clients.
- The other rows were not measured on this commit. On earlier ones, `session_capacity` was 15,000 sessions (HAProxy 26,250; goal 30,000), and `scaling` 4.6 to 5.8 times on 8 cores (goal 6.5). Both **missed** their goals.

Later fixes of bugs cost the following. These are medians and ranges of three runs of `make bench BENCH_FLAGS='--runs 1 --duration 3s'` for each version, in turn, on 32 cores. The third pair was short of CPU time. The ranges of the other rows overlap, except for two cells of stalls after 8 s, whose medians are 5 and 8 ms higher.

| | 4926c63 | 8aced7c |
| --- | --- | --- |
| `published_round_trips` per gateway CPU-second | 59,700 (54,300 to 63,800) | 44,900 (35,300 to 47,600) |
| `published_bulk_upload`, Gbit/s per core | 12.4 (11.5 to 12.9) | 10.3 (9.8 to 10.4) |
| `published_stall_p99` after a blackout of 1 s, ms | 16 (14 to 16) | 155 (81 to 174) |
| `scp`, Gbit/s | 2.6 (2.4 to 2.7) | 2.2 (2.1 to 2.3) |

| | 4926c63 | 6a45a5f |
| --- | --- | --- |
| `storm.yaml` on 32 cores, which passed in all six runs: gateway µs per message | 77.3 (76.5 to 79.8) | 77.8 (77.0 to 80.8) |
| Hosts' µs per message | 82.8 (82.4 to 87.1) | 85.7 (83.7 to 89.8) |
| Stall p99 at 2,000 migrations a minute, ms | 6.7 (6.7 to 8.5) | 6.8 (6.7 to 7.3) |
| Memory per session, KiB | 17.4 (17.4 to 17.5) | 17.8 (17.7 to 17.8) |

### Failures under load

In `failures.yaml`, 20,000 to 30,000 of 120,000 sessions lose their gateway three times. In `stampede.yaml`, 20,000 of 80,000 do once, and in `failures-published.yaml` a third of the sessions use a published service. Each loss saturates a machine with 32 cores, which also runs the hosts and the users.

**On one machine, they keep the promises only while it has all of its CPU time.** These are three runs of `ovgate-sim run` for each version, in turn. Every run missed goals, and its attempts waited up to 13 to 20 s for CPU time.

| Workload | Version | Runs that kept every promise | The other run |
| --- | --- | --- | --- |
| `failures.yaml` | 4926c63 | 2 | 319 silent hangs and a stall of 2.3 s |
| | c8debf3 | 3 | |
| `failures-published.yaml` | 4926c63 | 2 | 4,498 silent hangs, 48 assignments without coverage and a stall of 3.3 s |
| | d791487 | 2 | 2,300 silent hangs, with resets after up to 5.13 s |

The virtual CPUs waited 27 to 754 s for physical ones in the runs that failed, and at most 20 s in the others. The simulator of 4926c63 gives its users priority over the nodes. `stampede.yaml` has no figures for today's.

`stranded.yaml` strands 21,000 and then 30,000 sessions without saturating that machine: its busiest second used 25 cores. 0edf0aa kept every promise with seeds 606 to 608. The last reset came after 4.2 to 4.4 s, and the longest stall was 0.39 to 0.51 s.

`journal/separate-users.md` has all runs, and [capacity.md](../docs/capacity.md) gateway failures on separate machines.

## d84ed36

The runs behind "Stalls and published services" above, in their order.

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

On four shared cores the mix had cost 77 to 107 µs a message against 67 to 73 for 19bcf43, in all three pairs, which looked like a regression. On an idle machine with 32 cores it is none: 37.7, 36.9 and 36.5 µs at 3b941ff9 against 39.8, 38.4 and 34.7. "Cost" above has all rows. They replace these of d84ed36, which had OpenSSL 3.0, no interrupt moderation and windows of 5 s:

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

## The cost of the fixes after 0.2.0

f6d57deb and e14f2d4c, in turn, three runs each with `--runs 1`, on 32 otherwise idle cores. The virtual CPUs waited 3, 20 and 4 s in the first one's runs, and 42, 1 and 13 s in the second's, so differences below about 10% of CPU time are not resolved.

| | 0.2.0 | With the fixes |
| --- | --- | --- |
| `stall_p99`, ms | 12.8, 20.1, 9.6 | 13.5, 10.0, 10.5 |
| The cell "50 ms, late" | 6.2, 6.5, 5.6 | 9.1, 8.3, 7.8 |
| `session_mix`, gateway µs per message | 37.1, 41.1, 35.6 | 40.8, 32.9, 39.3 |
| `round_trips` per CPU-second | 44,700, 39,500, 44,500 | 40,000, 42,200, 56,400 |
| `setup` per CPU-second | 1,400, 1,530, 1,345 | 1,120, 1,321, 1,427 |
| `memory`, KiB per session | 11.7, 12.0, 11.9 | 12.4, 12.7, 12.3 |
| `bulk_upload`, Gbit/s per core | 7.9, 9.3, 7.6 | 7.5, 8.4, 8.2 |
| `bulk_download`, Gbit/s per core | 6.7, 7.0, 6.7 | 5.5, 7.1, 6.8 |
| `connect_start`, ms | 13.6, 13.8, 15.7 | 15.7, 15.1, 13.4 |

A session takes 0.5 KiB more, which fits the record that [revocations](revocation-predicates.md) keep for it. One stall cell is worse, and four of the other nine are better than the earlier range, so that is probably noise. The other rows were not measured.

## After the speed fixes

Each series had a fresh machine with 32 cores, began with the older version, and had no warm-up. HAProxy used OpenSSL 3.0, and its figure is in parentheses. [published-window.md](published-window.md#a-near-clients-window) and [connect-cost.md](connect-cost.md) have the changes. Each figure of the first table is the median of `--runs 3`.

| | 19bcf43 | 4644dd28, with an Ack after 256 KiB | 19bcf43 | 9372b992 |
| --- | --- | --- | --- | --- |
| Virtual CPUs' wait, s | 0; 40; 2 | 18; 0; 27 | 0; 0; 0 | 0; 0; 0 |
| `published_bulk_upload` | 10.1 (16.5); 7.7 (12.8); 11.1 (15.6) | 9.7 (17.7); 12.1 (16.0); 13.1 (16.8) | 10.1 (15.7); 10.4 (16.0); 9.7 (16.5) | 11.9 (15.7); 11.9 (17.1); 11.8 (17.4) |
| `bulk_upload` | 8.1 (7.4); 6.0 (5.1); 8.5 (8.2) | 7.5 (7.7); 9.0 (6.8); 6.0 (4.8) | | |
| `connect` upload | 4.1 (4.4); 4.3 (5.1); 4.7 (6.3) | 4.0 (5.4); 3.9 (5.1); 3.2 (3.7) | 4.7 (5.0); 4.4 (4.9); 4.8 (5.3) | 4.2 (4.7); 4.2 (5.3); 4.6 (5.8) |
| `connect` download | 5.7 (4.8); 6.5 (5.4); 7.3 (5.8) | 6.4 (5.8); 5.8 (5.3); 4.0 (4.4) | 6.7 (5.5); 6.5 (5.8); 6.7 (5.7) | 6.0 (5.0); 6.5 (6.0); 6.5 (5.7) |
| `connect_start` | 13.1 (16.8); 11.7 (15.8); 12.0 (15.8) | 14.2 (17.7); 13.1 (17.0); 11.3 (13.4) | 12.7 (15.6); 11.1 (14.3); 12.1 (15.0) | 12.8 (15.3); 12.9 (15.2); 13.4 (16.4) |

A first series with `--runs 1` had starts of 14.0, 11.6 and 13.3 ms for 19bcf43, and 13.3, 12.7 and 14.5 with the early key. Its downloads had 4.6, 6.8 and 5.9 Gbit/s; 5.8, 5.2 and 4.5 with an Ack after 256 KiB; and 6.7, 5.1 and 4.7 after 1 MiB.

**No difference in the published mix is resolved.** In windows of 12 s, 19bcf43 had 36.0 (30.3), 32.7 (29.5) and 35.3 (26.8) µs for a message, and 6b3004db 37.1 (32.3), 36.6 (31.3) and 32.2 (29.7). The totals were 302, 289 and 295 against 297, 314 and 278, and no wait exceeded 2 s. One profile of each version on three saturated cores had no new large item, and the review of the receive buffer took 1.2 and 1.5%. Interrupts took over 30% and the sending system calls about 30%, so twice HAProxy's rate needs fewer packets, not cheaper code. Nothing was changed for this row.

**Session setup is not slower than in 0.2.0** for the gateway. With `--runs 2`, 0.2.0 had 1,353, 1,225 and 1,237 sessions per CPU-second, and 6b3004db 1,319, 1,254 and 1,273. The medians for one session were 4.6, 4.6 and 4.9 ms against 4.7 in each run. The clients' CPU time for a session rose from 1.76 to 1.81 ms to 2.06 to 2.10, which is not traced.

### Gateways fail at peak traffic

This is `failures.yaml` of 19bcf43 with a ramp-up of 35 s, 5 s without faults, and 30 s with a gateway's kill and another's machine loss. Each version ran with its own simulator. The figures are for those 30 s, so they exceed those of the whole workload. Every run missed the workload's limits, and none lost a session or had a wrong byte.

| | 19bcf43 | 6b3004db |
| --- | --- | --- |
| Virtual CPUs' wait, s | 168; 1; 1 | 9; 4; 1 |
| Other sessions' latency p99, ms | 311; 171; 176 | 665; 741; 438 |
| The clients' generator lag p99, ms | 226; 124; 127 | 568; 640; 340 |
| Its maximum | 1,399; 1,162; 1,098 | 2,638; 2,159; 1,965 |
| Longest stall, ms | 2,650; 834; 1,025 | 2,305; 2,366; 1,559 |
| Last reset, ms | 4,845; 4,849; 4,781 | 5,278; 4,681; 4,718 |
| Silent hangs | 61; 0; 0 | 6; 0; 0 |
| Last reconnect, s | 12.4; 6.3; 5.5 | 8.0; 6.7; 5.2 |
| CPU time of the clients, s | 670; 662; 665 | 690; 710; 693 |
| Of the gateways | 550; 564; 569 | 569; 572; 570 |
| Of the hosts | 650; 620; 620 | 619; 621; 603 |

**The goal of no worse than 19bcf43 is missed.** The delay is in the clients' processes: the lag of their own timers is 72 to 86% of the other sessions' p99 in every run, and they take 20 to 48 s more CPU time, while the gateways and hosts take about the same. That is 0.5 to 1.2 ms for each of about 40,000 lost sessions, if all of it falls there. No profile was taken, so the work itself is not identified.

## The cost of all fixes after 0.2.0

f6d57deb and 426b6d1f ran `make bench` in turn, three times each, with `--runs 1 --mix-duration 12s`, on a fresh machine with 32 cores. HAProxy used OpenSSL 3.0. The virtual CPUs waited 54, 103 and 48 s in the first one's runs, and 4, 2 and 323 s in the second's, so differences below about 15% are not resolved.

| | 0.2.0 | With the fixes | HAProxy, in all six |
| --- | --- | --- | --- |
| `stall_p99`, ms | 13.4, 10.3, 10.6 | 8.6, 9.3, 10.3 | 205 to 211 |
| Its worst cell | 18.8, 17.1, 21.2 | 23.3, 18.3, 16.4 | 1,996 to 2,021 |
| `session_mix`, gateway µs per message | 45.4, 48.5, 47.2 | 45.9, 46.5, 48.4 | 44.5 to 50.2 |
| `round_trips` per CPU-second | 44,600, 45,700, 48,600 | 52,700, 53,400, 54,700 | 17,300 to 19,900 |
| `bulk_upload`, Gbit/s per core | 8.1, 7.2, 7.8 | 8.4, 9.0, 8.7 | 6.5 to 7.7 |
| `bulk_download` | 6.5, 7.2, 7.4 | 7.1, 7.1, 7.2 | 5.6 to 7.2 |
| `memory`, KiB per session | 11.7, 11.8, 11.7 | 12.6, 12.3, 13.0 | 24.9 |
| `setup` per CPU-second | 1,095, 1,035, 1,445 | 1,301, 1,490, 1,051 | 999 to 1,470 |
| `idle_cpu`, % of a core | 9.5, 8.7, 7.8 | 8.3, 8.0, 11.2 | 0.5 |
| `connect` upload, Gbit/s | 4.1, 3.9, 3.2 | 3.9, 3.7, 4.4 | 3.5 to 5.4 |
| `connect` download | 5.9, 5.2, 4.0 | 5.1, 6.3, 6.6 | 4.0 to 5.9 |
| `forward` upload | 6.9, 6.6, 5.1 | 5.8, 6.0, 4.8 | 4.5 to 7.6 |
| `forward` download | 6.1, 6.4, 4.2 | 6.2, 5.9, 4.0 | 3.6 to 5.6 |
| `keystroke_p99`, ms | 1.7, 1.3, 3.7 | 1.7, 1.8, 3.9 | 16 to 22 |
| The bulk transfer beside it, Gbit/s | 5.8, 6.9, 5.3 | 5.7, 4.4, 4.4 | 1.1 to 1.6 |
| `connect_start`, ms | 15.7, 13.8, 18.3 | 13.5, 14.8, 13.4 | 15.8 to 20.3 |
| `published_round_trips` | 55,000, 50,400, 36,500 | 43,700, 40,600, 49,300 | 18,000 to 25,200 |
| `published_bulk_upload` | 9.6, 9.3, 7.2 | 11.3, 11.7, 8.8 | 14.5 to 18.0 |
| `published_bulk_download` | 10.6, 9.8, 8.6 | 8.8, 10.7, 9.1 | 12.3 to 19.5 |
| `published_connections` | 5,975, 5,257, 4,395 | 5,336, 5,898, 3,755 | 5,579 to 8,192 |

The one resolved cost is memory: 0.6 to 1.3 KiB for each session. `published_round_trips` had less advantage in every pair of runs (1.9, 1.7 and 2.0 against 2.2, 2.1 and 2.0), and `forward`'s upload and the transfer beside the keystrokes were slower in each. None of the three was traced. `scaling`, `scp`, `published_stall_p99` and the distant rows did not run.

### storm.yaml

Two series of three runs of each version, in turn, each version with its own simulator. The first had 5c714ab4. Its worst phase had a stall p99 of 6.4, 5.2 and 6.5 ms, against 5.1, 5.2 and 5.2 in 0.2.0, and all six runs passed. The second had d1064153:

| | 0.2.0 | With the fixes |
| --- | --- | --- |
| Virtual CPUs' wait, s | 2,390; 2; 3 | 9; 2; 3 |
| Result | **fail**; pass; pass | pass; pass; pass |
| 200 migrations a minute: stall p99, ms | Not kept; 2.6; 2.4 | 6.0; 4.3; 2.7 |
| Hot VMs' p99 | Unbounded; 33; 35 | 36; 46; 53 |
| 2,000 a minute: stall p99, ms | Not kept; 4.7; 5.3 | 5.9; 5.6; 4.5 |
| Hot VMs' p99 | Unbounded; 52; 35 | 46; 84; 44 |
| Longest stall | Unbounded; 68; 49 | 58; 88; 61 |
| Gateway µs per message | 112; 72.2; 73.2 | 75.2; 73.4; 75.5 |
| Hosts' µs per message | 192; 76.8; 78.5 | 81.7; 77.4; 81.0 |
| Gateway memory per session, KiB | 30.8; 15.7; 15.9 | 17.0; 17.0; 17.1 |

The first run of 0.2.0 lacked CPU time and collapsed: its check counted 50,684 silent hangs, and 1.3 GB as wrong bytes. That version's check counts bytes that have not arrived by its end as wrong too, and we kept no log that tells which these were. No run of the new version was that short of CPU time, so this is no comparison under overload.

With their CPUs, the fixes cost 1.2 KiB for each session and about 3% more CPU time. The stall's p99 is higher in most pairs of both series, by up to 1.3 ms at 2,000 migrations a minute and 3.4 ms at 200. It is not traced. The medians are equal, at 0.6 to 0.7 ms.
