# Reading an agent's record for a failover

A gateway that recovers a session fetches the guest's unconfirmed bytes from the VM's agent, in control datagrams of 640 bytes. The first design asked for 32 of them, waited 40 ms, and asked again. [That lost sessions](bugs/failover-read-timed-out.md) on any long route.

## Options

| Option | Result |
| --- | --- |
| A timeout that follows the round trip, and nothing else | Not built. It gives 20 KB in a round trip, so 1 MiB takes 21 s at 400 ms, and a failover has 30 s. |
| A larger fixed number of queries | Not built. The answers share a socket with the heartbeats, and no number suits both 1 ms and 400 ms. |
| A TCP stream to the agent | Not built. Hosts have no TCP port, and an agent of 0.2.0 would not have it. |
| Pipelined queries under a congestion window | Chosen. The messages and the agent are unchanged. |

## The design

- One query for a single answer learns the record's size. No query may start beyond that, since the agent takes it for lost bytes and drops the record.
- A query takes answers until its recovery ends. Each has its own ID, so a late answer is also a valid sample of the round trip.
- The queries for many answers share one window, of 8 to 512. It doubles in each round trip until an answer is late by 50 ms or half the shortest round trip, or a query loses a quarter of its answers. It then shrinks to 70%, and grows by an eighth. Each host has such a window for the queries for one answer, which had been limited to 32.
- The record with the fewest missing bytes goes first. Equal shares made all sessions finish last.
- A session without a new byte during a whole query falls back to one query at a time, so a silent host leaves the shared window to the others. It fails after 8 s of that.
- The windows and round trips are forgotten when no recovery runs.

## Figures

`TestRecordsAreReadAtTheRateOfTheRoute` has a simulated clock, and a link with an unbounded queue. The times include the claim.

| Records | Round trip | The link's time | Measured | Longest queue |
| --- | --- | --- | --- | --- |
| 1 of 8 MiB | 400 ms | 0.08 s | 3.5 s | 17 ms |
| 1 of 2 MiB | 100 ms | 21.0 s | 21.4 s | 1.4 s, which is the least window |
| 200 of 100 kB | 10 ms | 20.0 s | 20.0 s | 212 ms |
| 200 of 100 kB | 400 ms | 2.0 s | 5.1 s | 491 ms |
| 1,000 of 100 bytes | 400 ms | 0.01 s | 3.6 s | 2 ms |

On a fast link, the window's growth takes most of the time: up to seven round trips, as for TCP.

## What remains

The client and the agent give up 30 s after the verdict, whatever the progress. A read that the client's lost connection interrupts starts again.
