# The load generator and its records

Generator lag counts as stall, and the goal for the stall is a few milliseconds. So the generator has to be cheap and punctual, and its records have to be complete although hosts are killed. All figures are from a 32-core AMD EPYC virtual machine that other work was using at the same time.

## Timers

Go waits for its timers in `epoll_wait`, whose timeout counts milliseconds. Lateness of 600 sleeps of 0 to 4 ms in an idle process:

| Timer | p50 | p99 |
| --- | --- | --- |
| `time.Sleep` | 0.62 ms | 1.27 ms |
| One `timerfd` and a heap (`internal/sim/alarm`) | 0.11 ms | 0.37 ms |

The runtime's timers alone would miss the goal of 1 ms at p99, so clients use the second.

## What is recorded

Two options were only reasoned about:

- A timestamp in each frame, and a record at the receiver only. It halves the records, but a frame that never arrives leaves no trace, and the record mixes two machines' clocks.
- Recomputing the schedule in the checker. Answers and probes depend on what happened, so it covers only part of the frames.

We record each frame at both ends, each with its own machine's clock, and the file names that machine. The checker refuses files of several machines until it has offsets for them. Varints make a sender's record about 15 bytes. A request and its answer, with generation, verification and all four records, take 663 ns and no allocation. A 16 KiB frame takes 10.6 µs for both ends (`go test -bench . ./internal/sim/traffic`).

`old_host_loss` kills a host right after a resume, which is when a write buffer would hold the migrated VM's last records. So the file is mapped into memory, and a record's type byte is stored last. Time of one record, over 1,050,000:

| Directory | p50 | p99.9 | p99.99 | Maximum |
| --- | --- | --- | --- | --- |
| Disk | 81 ns | 54 µs | 232 µs | 6.4 ms |
| tmpfs | 81 ns | 22 µs | 169 µs | 3.5 ms |

We had expected page faults on a disk's file system to be much worse than on tmpfs. They are not, so the records stay in the run's directory.

## Client workers were starved

In the first `smoke.yaml` run, on an overloaded machine, the clients' lag had a p99 of 5,729 ms and the guests' of 10 ms. Each node is a session leader, and Linux's automatic scheduler groups divide CPU time among sessions first. The worker shared one session with every other program of the terminal. As a session leader it had a p50 of 0.16 ms (16 ms before) and a p99 of 104 ms, and the run passed. The load average was above 100 for most of both runs but not equal, so this is not a controlled comparison.

## Handshakes in a stampede

A worker has 4 cores for up to 10,000 sessions. After a gateway's death, thousands of TLS handshakes share a run queue with the frames of unaffected sessions, which separate users would not do. The commit "Try a limit on concurrent TLS handshake work in a client worker" gives handshakes half of a worker's cores.

Four alternating runs, with 8,970 sessions in one worker and one of three gateways killed, decided nothing. Three ran at a load average above 150 and did not finish their ramp-up, with or without the limit. The fourth, with the limit, had a client lag of 0.10 ms at p50 and 72 ms at p99, and needed 7.5 s for 2,999 reconnects. The limit was removed, since it halves the handshake capacity for a gain that was not shown. [session-setup.md](session-setup.md) has what followed.
