# How an event loop waits

## Problem

In the first workload runs, processes that were nearly idle used whole cores. On the test machine, a nested virtual machine, one sleep and wake-up of a C program costs 30 µs of CPU, and a round trip over a pipe 69 µs. The guess was that Go's monitor thread made it worse: it takes the processor from a goroutine that blocks in `epoll_wait`, and then polls every 20 µs.

## Options

A quarter of `storm.yaml` (one gateway, 18,746 sessions, 75 hosts), native engine, two variants at a time on a busy machine. One run each, so only large differences would show.

| Wait | Gateway CPU |
| --- | --- |
| Blocking `epoll_wait` as an ordinary system call, 2 loops | 1.13 cores |
| The same as a raw system call, which keeps the processor | 1.10 cores |
| The epoll descriptor inside Go's network poller, 8 loops | 56 CPU-seconds in the run, against 47 and 42 for the other two; not comparable, because their clients fell behind |

The guess was wrong. In a profile, the monitor thread is 4% of the gateway. System calls are 72%, and most of that is the wake-up of the receiving process inside `sendto` and `sendmmsg`.

## Decision

The ordinary blocking call stays: it needs no assumption about the runtime. The gateway raises `GOMAXPROCS` to two more than its loops, so that handshakes and heartbeats never wait for a loop's processor.

Simulated hosts did gain from `GOMAXPROCS=1`, which stops the runtime from waking a second thread for each packet: 2.19 cores for 75 hosts against 2.54 in the same pair of runs.

## Fewer loops, and fewer collections in the hosts

`storm.yaml` cut to its ramp-up and 20 s at 2,000 migrations a minute, on an idle machine, three alternating runs each. The stall figures of these runs are void, because their short verification overloaded the gateways ([receive-livelock.md](receive-livelock.md)).

| Variant | Gateway CPU-seconds | Unaffected latency p99, ms |
| --- | --- | --- |
| 8 loops in each gateway | 307, 299, 297 | 12.0, 5.8, 4.4 |
| 3 loops | 276, 284, 284 | 7.7, 5.2, 4.5 |
| 3 loops, hosts with `GOGC=400` | 279, 284, 283 | 6.4, 5.0, 4.8 |
| 2 loops, hosts with `GOGC=400` | 265, 266, 264 | 7.4, 5.5, 6.8 |

Fewer loops save 5 to 11% of the gateways' CPU, which is no gain in latency and leaves less room for a burst. Rarer collections in the hosts gained nothing. Neither was kept.
