# `failures.yaml` on one machine

At first it did not keep every promise with every seed. No run lost a session or a byte, and every reset came within 4.1 s. All runs used one otherwise idle machine with 32 virtual cores; "wait" is the time for which those waited for physical ones.

| Commit | Seed | Wait, s | `silent_hangs` | Longest stall, ms | Slowest reconnect, s (goal 8) |
| --- | --- | --- | --- | --- | --- |
| 571cd27 | 303 | 190 | 151 | 1,398 | 22.3 |
| 571cd27 | 304 | 7 | 8 | 1,225 | 15.4 |
| 571cd27 | 305 | 3 | 0 | 933 | 13.4 |
| adaefbf | 303 | 70 | 0 | 1,584 | 18.7 |
| adaefbf | 304 | 627 | 62 | 2,011 | 21.1 |

The first example of each run's silent hangs is a connection attempt whose refusal came after 10 s, in a stampede. The workload keeps 27 of the 32 cores busy on average: hosts and guests about 10, clients 6.5, gateways 6.5. A stampede's handshakes then saturate the machine, and even before any fault the latency p99 is 24 ms or more.

Between the two commits the attempt's deadline fell from 9 to 7 s ([session-setup.md](session-setup.md)). That was not enough. An attempt counts from its scheduled time, and the load generator paces its dials, so the wait for a turn probably uses the rest; that was not confirmed.

On separate machines, `gentrix.yaml` had its clients back 1.8 to 2.3 s after a gateway's failure ([fleet-scale.md](fleet-scale.md)). So the next step is less CPU in the stand-ins and in a handshake, not a shorter deadline.

A bulk session took 14 to 21 s to catch up in four of the five runs, against a goal of 3 s. [packet-loss.md](packet-loss.md) has the probable cause and its fix.

## After the work on the simulator and the load generator

The 10 s were the generator's queue of dials ([load-generator.md](load-generator.md)), and most of the latency before the faults was the scheduler ([simulator-cost.md](simulator-cost.md)). The first run with both fixed (8dfa811, seed 303, wait 23 s) kept every promise, with a longest stall of 935 ms.

Three alternating runs of each commit on a quiet machine, with seeds 303, 304 and 305. All six kept every promise, so the old commit's failures need a slower machine than this one.

| | c7910fa | 277a7ed |
| --- | --- | --- |
| Wait, s | 61, 2, 1 | 6, 1, 5 |
| Latency p99 before the faults, ms | 41, 20, 18 | 2.3, 2.1, 2.1 |
| Latency p99 during the gateway faults, ms | 320, 168, 204 | 145, 91, 152 |
| Longest stall, ms | 1,284, 928, 1,387 | 775, 580, 876 |
| Stall p99 with 1% loss, ms | 158, 205, 220 | 38, 42, 49 |
| Bulk catch-up, s | 0.8, 14.3, 14.1 | 0, 0, 0 |
| Reconnect after the kill, s | 8.5, 6.6, 6.3 | 8.3, 7.4, 7.6 |
| After the machine loss | 10.3, 7.0, 6.9 | 9.0, 8.6, 9.4 |
| After the freeze during the outage | 20.3, 13.4, 13.7 | 11.2, 10.0, 11.5 |

The first two stampedes became slower, probably because the brokers now refuse what they used to queue. The reconnect goal is bound by CPU time: 30,000 setups at 2.7 ms are 81 core-seconds, refused attempts add an estimated half to that, and the established sessions leave about 10 cores. Eight seconds would need 15.

## With published sessions

| Commit | Machine | Client resets after the machine loss, s | Longest stall, s | Generator lag, maximum, s |
| --- | --- | --- | --- | --- |
| 617becd | Wait 222 s | 9.4 | 2.7 | 3.2 |
| 2912e6e | Wait 279 s, beside a soak whose processes outranked the run's | 8.7 | 16.3 | 4.8 |
| d33949a | Wait 622 s | 8.1 | 2.4 | 2.8 |
| 25a9ea9 | Wait 69 s | 5.5 | 0.9 | 1.4 |

None lost a session or a byte, and guests were reset within 3.8 s. Three weaknesses showed:

- **A late client lost its verdicts.** A query closed its socket after 1 s, even if the answer was in it. A worker that lagged by a second therefore learned nothing until its overload ended. That was found by reading, and a test reproduces it. The query now reads once more. We took that for the cause of the late resets, but the third run had the fix.
- **Resets waited for each other.** One goroutine closed all sessions of a dead gateway, and each close waits for the socket's reader, which by then is queued behind the reconnects of the earlier sessions. The clue was that a freeze during an outage, where reconnects cost nothing, was never late. The sessions now close concurrently. The last run had that fix and a quieter machine, so its gain is not separated. It still had 897 resets after 5 s; see below.
- **An overloaded gateway process keeps accepting sessions.** All stalls above 5 s were on one node. Of its three processes, the one that held the public address logged half as many sessions again as the others. The run had 183,000 dropped datagrams, which fits a full tunnel socket and the guests' backoff. Admission counts sessions and handshakes, but not whether the event loops keep up. [loop-overload.md](loop-overload.md) has both causes and their fixes.

## The late resets

Half of `failures-published.yaml` (60,000 sessions, one of four gateway nodes lost) was run with the times of each verdict query printed. On 16 cores the slowest reset took 3.8 s, and on 11 cores 4.4 s. The verdicts were issued on time. But a worker then needed up to 0.9 s to read one, and up to 0.9 s more to reset that gateway's 420 sessions. Published clients are reset first, and their reconnects bypassed the generator's pacer, so hundreds of them stood in the run queue. With the pacer (d259c66), two runs on 11 cores had 3.7 and 3.6 s.

That was the smaller cause. The next full run still reset 41 clients after more than 5 s, the last after 5.2 s. Its records showed the same tail in all 25 workers, at an even rate until 4.9 s and in the 250 ms steps of the queries. So the workers were on time, and the sessions had heard the lost gateway until about 2 s after its loss. The simulator had spent that time on the gateway's public listeners ([fault-injection.md](fault-injection.md#wrong-guesses)). The half-size runs had hidden it, because their times counted from the first silent session.

With that fixed, five full runs kept every promise. The first two (seeds 303 and 304, waits of 314 and 58 s) had resets within 3.8 s and stalls of at most 1.5 s, but wrong reconnect times. [separate-users.md](separate-users.md) has the other three. Both causes were the simulator's, so none of this gain is the product's.

## Latency against reconnect time

Shares of a stampede on 16 cores, at about 1,700 setups a second:

| Role | Cores for setups | Largest parts |
| --- | --- | --- |
| Clients | 2.5 | Four signature checks 0.6, ML-KEM 0.4, sockets 0.3 |
| Brokers | 1.2 | Handshake 0.4, HTTP and the ticket 0.4 |
| Gateways | 1.1 | Handshake 0.7 |

That is 2.8 ms for a setup without the hosts' part. Two cores were idle while threads waited for 46 others. The established sessions take about 11 cores, so 15,000 reconnects in 8 s leave nothing for short queues. The pacer only chooses which goal suffers. Half of `failures.yaml`, one run each, with a machine loss and then a freeze during an outage:

| Cores | Dials in a turn, longest wait | Others' p99, ms | Longest stall, ms | Slowest reconnect, s | Attempts without a result |
| --- | --- | --- | --- | --- | --- |
| 16 | **8, 2.5 s** | 577, 569 | 1,859 | 7.1, 7.5 | 0 |
| 16 | 2, 12 s | 102, 327 | 709 | 9.8, 12.2 | 219 |
| 14 | **8, 2.5 s** | 876, 1,146 | 2,871 | 8.8, 10.7 | 0 |
| 14 | 2, 7 s | 480, 649 | 1,151 | 9.7, 11.3 | 78 |

These phases consist mostly of the stampedes, have six times the migration rate, and meet brokers of the full size, so they are harsher than the workload. A worker's lag follows its dials in flight: it had 500 of them and 1,500 runnable goroutines once the wait for a turn had expired. The short wait stays, because only with it does every attempt end within 10 s.

## After the overload admission

Three alternating runs of `failures.yaml` for each commit, with seeds 303, 304 and 305. All six kept every promise, and no difference is resolved. The later commit's reconnect times after the outage include 0.6 to 0.7 s of healing, which the earlier one leaves out.

| | e3abfb4 | 26256e0 |
| --- | --- | --- |
| Wait, s | 17, 3, 3 | 12, 2, 2 |
| Stall p99 during the gateway faults, ms | 407, 146, 198 | 173, 137, 196 |
| Others' latency p99 then, ms | 225, 95, 106 | 123, 98, 96 |
| Longest stall, ms | 1,062, 539, 621 | 551, 624, 648 |
| Slowest reconnect, s | 10.5, 10.2, 10.1 | 10.8, 10.7, 11.3 |

## After the liveness and control-write changes

Three alternating runs for each commit, with seeds 303, 304 and 305. All six kept every promise. The ranges overlap, and the earlier commit had longer waits, so no difference is resolved.

| | 27ec689 | 8655358 |
| --- | --- | --- |
| Wait, s | 247, 14, 51 | 7, 7, 12 |
| Slowest reset, s | 3.7, 3.5, 3.6 | 3.7, 3.7, 3.3 |
| Stall p99 before the faults, ms | 33.8, 5.5, 7.1 | 7.0, 5.0, 6.5 |
| During the gateway faults | 458, 205, 307 | 160, 139, 249 |
| With 1% loss | 77, 36, 73 | 48, 64, 67 |
| After the faults | 11.8, 23.7, 35.8 | 8.6, 25.6, 19.4 |
| Others' latency p99 during the gateway faults, ms | 311, 123, 195 | 118, 101, 191 |
| Longest stall, ms | 1,429, 854, 1,349 | 874, 794, 770 |
| Slowest reconnect, s | 11.8, 11.0, 12.8 | 11.9, 11.6, 12.3 |
| Connect p99, ms | 57, 15, 23 | 17, 27, 24 |
