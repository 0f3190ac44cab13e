# Where the milliseconds of a resume go

## Problem

The goal is a stall p99 20 times below HAProxy's in every cell of `make bench`. HAProxy needs about 207 ms after blackouts of 50 ms, 300 ms and 1 s, so ovgate has 10.3 ms in those three cells. It had 9 to 13 in the worst one.

The guess was the 50 ms cell. It is the 300 ms and 1 s cells, in which 155 and 199 of the 200 sessions wait, against 45. A run has 3 to 9 pauses in a cell, so its p99 is nearly the last echo of its worst pause.

## Profile

A build with in-memory trace points in the hypervisor stand-in, the agent, the gateway and the load generator ran all ten cells on 32 CPUs. These are medians in ms after the resume time, for pauses that overlapped no other, before the changes below.

| Event | 50 ms, 29 pauses | 300 ms, 23 | 1 s, 11 |
| --- | --- | --- | --- |
| The hypervisor's timer fires | 0.09 | 0.09 | 0.10 |
| The agent's `Resume` begins | 1.07 | 1.10 | 1.02 |
| It has sent the TAP queue and the announcement | 1.39 | 1.47 | 1.38 |
| The gateway's loop moves the route | 1.61 | 1.66 | 1.68 |
| The agent has the first packets | 1.85 | 1.90 | 1.88 |
| The guest is thawed | 2.34 | 1.95 | 1.87 |
| First session complete | 3.89 | 3.42 | 3.95 |
| Median session | 4.34 | 5.01 | 6.54 |
| Last session | 4.93 | 7.24 | 8.63 |

The API call is slow because its code is cold. The client needs 0.3 ms up to its write, and 0.08 ms for another call a millisecond later.

The time for each session, from the slopes in single traces:

| Stage | µs |
| --- | --- |
| The agent writes to the TAP device, which runs the guest's TCP input | 6 to 9 |
| The guest reads and writes | about 15 |
| The agent reads and sends | 4 to 10 |
| The gateway's TCP, TLS and `sendto` | 12 to 20 |
| The client, with its TCP input, on one CPU | about 20 |

`perf` on six CPUs found no function above 10% in the agent, the gateway or the client. It also showed that this kernel packs threads on few virtual CPUs: the guest waited 3 ms behind the agent while the next CPU was idle.

## Roofline

The stages add up to about 65 µs, or 13 ms for 200 sessions, and they overlap. The gateway has one CPU and needs one `sendto` for each client, so it bounds the pipeline at 2.4 to 4 ms. It can start after about 3 ms: 1.9 until the guest runs, and 1 for the first answers. That gives **5.5 to 7 ms** for the last session. The best traces end at 6.1 to 6.5 ms, and the median one 2 ms later.

So the goal leaves 3 to 5 ms for the worst of several pauses. The slow ones had no common cause: the API call, the announcement or the thaw came 2 to 6 ms late, or two cells resumed at once on the gateway's CPU. The hypervisors of all cells share one CPU with two control nodes.

## Attempts

Each figure is one run's median time of the last session, in ms. The variants alternated. Each of rows 2 to 4 includes the one above it.

| Change | 50 ms cell | 300 ms cell | 1 s cell | Kept |
| --- | --- | --- | --- | --- |
| None, three cells on 32 CPUs | 4.09, 4.16, 3.99 | 6.60, 6.92, 7.42 | 8.20, 8.22, 9.21 | |
| The API client reuses its stub, and makes one write without goroutines | 4.66, 4.77, 3.51 | 6.79, 7.13, 7.12 | 8.97, 9.74, 11.69 | No. `Resume` began about 0.06 ms earlier. |
| TAP reads are raw system calls, which do not wake Go's monitor thread | 4.15, 3.85, 3.86 | 7.51, 7.69, 7.05 | 8.85, 9.06, 9.13 | No |
| **Bare ACKs wait** for a sixteenth of the backlog, 6 to 12 ms here | 3.61, 3.79, 3.38 | 7.11, 7.29, 5.99 | 7.41, 9.64, 7.86 | Yes |

The ACKs were those of the 155 sessions without data in the 50 ms cell, and one for each echo. Each cost the host as much as a segment with data.

On six CPUs, where the client's single CPU is the last stage:

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| A timer slack of 1 ms in every process, against the monitor thread, which interrupted the agent every 100 µs (blackout 500 ms) | 8.92, 9.31 | 8.40, 8.84 | No. It included the guest and the client, and would delay every timer. |
| Connections whose guest sent during the pause resume first, since their probe adds a round trip (1 s) | 10.44, 10.41, 11.02 | 9.02, 12.38, 10.61 | No |

A trace showed a defect of the gateway. It resumed 128 connections, relayed their answers, and reached the other 72 only after 3.4 ms instead of 1. **A batch now has 256 connections**, at the same average rate, and the first 33 leave at once. A VM with more sessions on one loop can still meet the late batch.

The benchmark itself, with `--rows stall_p99 --runs 1`, in two alternating series on 32 CPUs. Each figure is the median p99 of the cells on time and late, with its range.

| Build | Runs | 50 ms | 300 ms | 1 s | 3.5 s | 8 s | Least advantage in each run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 6 | 6.6 (4.8-13.3) | 8.9 (6.3-18.8) | 9.9 (8.9-15.6) | 10.6 (8.7-21.3) | 16.9 (9.9-23.8) | 20.8, 20.5, 19.3, 19.9, 22.2, 13.4 |
| ACKs wait | 2 | 5.1 (4.6-7.6) | 8.8 (8.6-11.6) | 10.9 (9.3-12.0) | 9.8 (8.9-11.4) | 13.1 (9.7-20.3) | 22.2, 17.2 |
| Also the batch | 8 | 6.1 (3.7-9.5) | 7.1 (6.1-15.3) | 8.7 (7.1-14.6) | 10.6 (7.7-19.5) | 14.8 (8.9-25.2) | 15.3, 22.7, 22.0, 13.7, 16.2, 16.9, 25.5, 25.7 |

The typical p99 of the two critical cells fell by 1.2 and 1.8 ms, which is within the spread of the runs. The batch's gain by itself is not established. **The goal is met in half of the runs, as before**, because one late pause decides a run.

## Not tried

| Option | Expected gain, reasoned |
| --- | --- |
| A fixed-format resume message on an open socket, instead of HTTP | Up to 0.7 ms, for a second API. A QEMU guest does not use this call. |
| The gateway sends its data into the new host's buffer during the pause | The 0.5 ms from the announcement to the first packets. The buffer's ACKs harm a guest whose clock runs ([linux-guest-timers.md](linux-guest-timers.md)). |
| An estimated timestamp instead of the probe | One round trip for a tenth of the sessions after 1 s. An estimate in the future could give a guest a huge RTT sample. |
