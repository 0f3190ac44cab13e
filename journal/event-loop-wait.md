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
