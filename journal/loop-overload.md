# Refusing sessions while the event loops are behind

[path-window.md](path-window.md#the-gateway-itself) later limited the refusals to the tenants that cause an overload.

## Problem

On starved machines, `failures-published.yaml` had stalls of 2.4 to 16 s ([failures-workload.md](failures-workload.md)). Admission counted sessions and handshakes, but not whether the loops kept up.

To reproduce it, one gateway process with two loops got 15% or 30% of a core, from a cgroup with a period of 10 ms. 4,000 sessions opened in 20 s, each with 3.3 messages a second on a fixed schedule; 1,500 of them were published. Refused clients retried. Then came 12 s with 300 migrations a minute. The gateway accepted every session, its tunnel sockets overflowed, and stalls reached 12.5 s.

## The signal

These were reasoned about, not built:

| Option | Why not |
| --- | --- |
| The time since the tunnel socket was empty | A loop serves that socket first. A backlog of requests is in the epoll queue, and a wait for a processor is in neither. |
| A full batch from `epoll_wait` | A loop with 1,000 busy sessions always has one, at a delay of 10 ms. |
| The loop's utilization | Bulk data takes all spare time, and batching makes a loop look busy at half of its capacity. |
| Receive timestamps | They cost time for every packet, and cover one of the queues. |

We measure the delay itself. Every 100 ms the gateway signals an eventfd, which joins the end of the loop's epoll queue. The probe is complete when the loop has reached it, has emptied the tunnel socket and has sent its output. Bulk data waits behind flow control, so it does not count. A frozen process sends no probe, so only the backlog after the freeze counts.

The limit of 100 ms is half of a guest's minimum retransmission timeout. The detector counts long delays against short ones, where CoDel takes the minimum, because a starved process has an occasional short one.

## The control

One run each at 15%. The first two offered 8,000 sessions, and in the second the clients were starved too.

| Control | Sessions at the end | Stall p99, maximum, s |
| --- | --- | --- |
| None | 1,012 at the clients, 3,146 at the gateway | Unbounded |
| Refuse after five net samples of 100 ms | 1,547 | 2.5, 5.0 |
| Then admit 5% of the sessions a second, doubling in 0.5 s, halved at a delay of 100 ms | 1,235 | 3.1, 5.0 |
| Then admit 2%, with smaller bursts, and nothing at a delay of 20 ms (in use) | 787 | 0.33, 0.34 |

We expected the refusal alone to be enough. But each time the gateway reopened, the waiting clients added 230 to 360 sessions before it could close again. With traffic on a fixed schedule, any lasting excess makes the queue grow until it overflows.

A rate that grows with time constant τ overshoots the capacity by about the delay limit divided by τ. That is 14% for 100 ms and 3% for 20 ms, which explains the third row. The lower limit applies only after an overload, and only suspends the growth, so that a noisy machine still recovers. The three changes of the last row were not measured apart.

In that last run, the gateway itself refused 20,600 connections, because the brokers knew only of the overload and not of the suspensions. It now reports both, which left 370 to 760 in the runs below. A client also asked all three brokers after each `ingress_unavailable`, and the control nodes used 70 core-seconds in the second row. A refusal with a retry delay is now final.

The limit on TLS connections is the rate of the handshake queue, so tenants still take turns. A public SYN gets a RST from the SYN gate, which makes a client try its next address. Closing the listeners would do that too, but there can be thousands (reasoned).

## Result

30% of a core, seeds 1 to 3, both versions at the same time on three CPUs each:

| | e3abfb4 | With the control |
| --- | --- | --- |
| Open sessions | 3,996, 4,003, 3,960 | 2,781, 2,724, 2,659 |
| Stall p99, ms | 11,931, 11,389, 11,270 | 395, 288, 321 |
| Stall maximum, ms | 12,577, 12,491, 12,634 | 520, 366, 390 |
| Latency p50, ms | 2,023, 2,111, 2,265 | 24, 27, 23 |
| Datagrams dropped at the tunnel sockets | 11,863, 19,970, 24,696 | 0, 0, 0 |

`TestBusyLoopKeepsAdmittingSessions` saturates one loop with 32 bulk transfers, freezes it for 1.5 s with 3,000 sessions, and resumes their VM. The gateway refused nothing in two runs, nor in one with the race detector on 2 CPUs.

`failures-published.yaml` at a fifth of its size on 6 CPUs, with a kill and then a freeze during a control-plane outage, never triggered the control. There the clients and brokers starve first. Three alternating runs each, with the reconnects after the freeze: 9.5, 10.2 and 8.1 s before, and 9.1, 8.6 and 8.0 s after. The full size was not run.

## Why one process had more sessions than its siblings

We suspected that the brokers ignore published sessions. They do not: the reported count includes them, and DNS answers are drawn by the same free capacity. Every process also has its own public address. In the runs above, siblings had equal numbers of TLS sessions, but one had up to 2.7 times the published sessions of another.

The audit logs showed when. After the outage, the gateways' reports return over about a second, as their connection attempts time out. Meanwhile the first process is the only DNS answer. The handshake limit paces the tickets, but nothing paces DNS, so that process got most of the waiting published clients. The stalls of the 16 s run also began at the end of its outage, on the restarted node.

A broker now answers `SERVFAIL` until half of the gateways have returned, for at most 2 s. Refusing a proportional share at random was rejected by reasoning: a name that has just resolved would fail again.

| | Before, 9 runs | After, 5 runs |
| --- | --- | --- |
| Most against fewest published sessions on the restarted node | 1.05 to 2.74 | 1.02 to 1.12 |
| Reconnects after the freeze, s | 6.8 to 11.9 | 8.0 to 15.8 |
| Reconnects after the kill, which the change does not affect, s | 4.7 to 7.1 | 5.4 to 8.9 |

Only two pairs of those runs alternated: 6.8 against 14.2 s, and 11.9 against 8.0 s. The machine's speed varied too much to resolve the cost of the wait. One run with the change had three attempts without a result in 10 s, at a generator lag of 3 s.

## Two events that left no records

**A stall of 16.5 s in `TestEveryFault` with the race detector.** On 2 CPUs, three such runs had stalls of 8.7, 10.2 and 21.4 s. The load generator itself lagged by 8.6 to 27.8 s in them, and the one with the control detected no overload. A fourth never ended ([client-failover.md](client-failover.md)). One run on 6 CPUs had 0.6 s, and ten without the race detector at most 1.03 s. So starvation suffices to explain it, but the original run's cause stays unknown.

Those repeats found another bug. With fd4b582, a slow reader's download stopped for good in four of five runs with 120 slow readers. A capture showed a guest that had sent beyond the window, and a gateway that offered 128 bytes without end. Three runs with 1c5be56 passed.

**A leaked guest connection in a starved run.** It did not recur. The six runs at 30% of a core got their CPU time back for the verification, and leaked nothing, although three had dropped 12,000 to 25,000 datagrams. Runs that stayed starved to the end counted leaks that may only have been late: the examples were sessions with undelivered data, or sessions that opened in the last 200 ms. By reading, an aborted connection can stay open in the guest if the RST is not accepted and all 20 answers to the tickles are lost. The host's probe of idle connections then ends it after about 10 minutes.

## Limits

- The first overload is detected at 100 ms, not 20 ms, and so overshoots more than later ones.
- A gateway whose delay never falls below 20 ms after an overload stays closed, while one without an overload admits at that delay. That is intended: such a queue shows that it is at its capacity.
- The open sessions can overload a gateway by themselves, and nothing limits that.
- The probe does not pass through the queues inside gVisor, so `--engine netstack` is covered only as far as its loops lag too.
- The limit on public SYNs knows no tenants.
