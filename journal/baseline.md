# The baseline, and the choice of engine

The tag `baseline` is commit 6d757a7d616f63912b7c9b7b4a2c83929f11a660: the first complete version, with the netstack engine as its default. Later versions are measured against it. It has bugs that were found afterwards ([stream-deadlocks.md](stream-deadlocks.md), [failure-tests.md](failure-tests.md), [receive-livelock.md](receive-livelock.md)), so it is a reference and not a release.

## What the engines share

The plan was two engines that each move all the bytes: goroutines and `io.Copy` around gVisor, and an epoll loop around our own TCP. That would have needed the client leg, credit and heartbeats twice. Instead both sit behind one event loop, and an engine is only the guest leg's TCP. This also makes the netstack baseline stronger than the goroutine design would have been, which was not built.

## `storm.yaml`

One otherwise idle machine with 32 virtual cores (AMD EPYC, nested virtualization). The baseline alternated with its child commit, which differs only in the default engine. All three runs of each:

| | netstack (baseline) | native |
| --- | --- | --- |
| Stall p99 at 200 migrations a minute, ms | 68.8, 24.0, 20.2 | 10.2, 6.4, 7.9 |
| Stall maximum at that rate, ms | 353, 123, 104 | 61, 116, 122 |
| Stall p99 at 2,000 a minute, ms | 56.3, 29.3, 26.0 | 16.5, 10.0, 11.2 |
| Stall maximum at that rate, ms | 289, 149, 201 | 117, 35, 82 |
| Unaffected latency p99 at that rate, ms | 44.0, 21.8, 19.7 | 6.6, 5.0, 5.2 |
| Connect p99, ms | 144, 58, 51 | 26, 20, 21 |
| Gateway CPU per message, µs | 131, 139, 140 | 92, 92, 92 |
| Gateway memory per session, KiB | 40.5, 40.4, 40.2 | 24.2, 24.2, 24.0 |
| Client generator lag p99, ms | 12.1, 4.2, 3.5 | 2.4, 1.6, 1.8 |
| Counts | `leaked_sessions` 2 in the first run; otherwise all 0 | all 0 |

In the first run the virtual cores waited 397 s for the physical ones, against 2 to 23 s in the others. Its records were not kept, so the cause of its two leaked connections is unknown. Two bugs that leave a connection open were fixed afterwards.

The native engine won every row, and is the default. The gateway's CPU per message includes 37,500 heartbeats a second and the handshakes, and is mostly the kernel waking other processes ([event-loop-wait.md](event-loop-wait.md)).

## The first attempt

The first run of `storm.yaml` shared the machine with builds and tests at a load average near 200. It had 226,282 failed attempts, 1,825 attempts without a result in 10 s, and a stall of 3.9 s, but lost no session and no byte. It led to [session-setup.md](session-setup.md) and to the limits on announcements in [host-handoff.md](host-handoff.md).

## `make bench`

The baseline's own benchmark on an idle machine of the same kind, two runs with one measurement of each row (ovgate / HAProxy):

| Row | First run | Second run |
| --- | --- | --- |
| Stall p99 in the cell with the least advantage, ms | 56.5 / 207 | 34.3 / 208 |
| Round trips per gateway CPU-second | 17,200 / 14,800 | 22,600 / 18,400 |
| Upload, Gbit/s per core | 2.38 / 7.41 | 2.54 / 7.67 |
| Download, Gbit/s per core | 1.38 / 6.59 | 1.73 / 7.03 |
| Memory per session, KiB | 32.7 / 24.9 | 32.6 / 24.9 |
