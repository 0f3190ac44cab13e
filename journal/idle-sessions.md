# What an idle session costs

## Problem

In fc94469 each session gets a Heartbeat frame every 2 s: a TLS record, a system call and an ACK. 18,750 idle sessions cost a gateway 13 to 21% of a core. The goal was 4%, with a client for each session. **It is missed.** The cost fell, by an amount that depends on the measure.

## What the promises force

A NAT can forget a mapping at any time, and the gateway can fail right after. The reset is still due within 5 s, and so is the warning in an outage. So some packet must reach each client every few seconds, and its absence must count. The choice is only how cheap that packet is.

## Options

All were built in the product. The tests are `failures.TestIdleProcessLearnsTheVerdict` (13 cases) and the two for an outage and a changed address.

| Design | Commit | Tests | Result |
| --- | --- | --- | --- |
| Two witnesses push the verdict; renewals every 25 s | 7a79844 | Fails 6 of 15 | Rejected. No reset in 10 s with short mappings (from the start or later), with UDP blocked later, or when one witness has restarted and the other dies. No warning in 7 s, and no reset in 20 s after a changed address. |
| The client asks every 3 s, and a tc program answers within a 300 ms lease | 74bb07f | Passes | Rejected. Cheapest for the gateway, but it needs root and costs clients over twice what fc94469 does. |
| The same without root, so that the process answers | 74bb07f | Not run | Rejected. It costs the gateway as much process time as fc94469. |
| The gateway sends a datagram that nothing acknowledges | Current | Passes | Chosen |

For the push, a sleep replaced the tests' wait for a datagram. It has no test of the NAT, which would repair only the case of short mappings from the start. The benchmark has one gateway, so that commit sends it the two renewals that it would get as a witness in a fleet.

## Measurements

`make bench BENCH_FLAGS='--rows idle_cpu --hold ovgate'`, in percent of a core, on a machine that was never quiet. In runs A (30 s), B and C (60 s), three deployments ran at the same time on 5 cores each. Other programs had 23 to 30% of the gateways' cores in A, 1% in B and 52 to 78% in C. Runs marked S were alone on 8 cores, for 30 s. The client was always the new one, which behaves as before toward an old gateway.

| Design | Gateway, perf samples | Gateway, process time | Clients, process time |
| --- | --- | --- | --- |
| fc94469 | A 15.3, B 13.9, C 19.7 | A 13.9, B 12.9, C 17.5 | A 16.2, B 16.8, C 20.3 |
| Datagram every 2 s | A 11.9 | A 12.4, S 14.0 | A 11.6, S 14.8 |
| Datagram every 3 s | A 8.7, B 10.2, C 15.4 | A 9.8, B 11.1, C 14.1 | A 7.3, B 8.5, C 10.3 |
| Push | B 10.6 | B 10.3, S 11.1 | B 14.0, S 15.2 |
| Kernel | C 8.6 | C 8.7, S 6.4 | C 44.5, S 46.2 |
| Kernel's design without root | | S 13.2 | S 42.7 |

The samples are the gateway's and the idle task's outside its halt. The kernel's run C lasted 25 s. The builds also differ in unrelated commits.

The benchmark's own measure, the core's non-idle time, disagrees. It was 27.5% against 4.2% in B (push: 3.8%), and 21.5 against 12.2 and 28.7 against 11.3 in two alternating pairs with some foreign load. 4.2% is less than the process time of the same run, so one of them is wrong. We did not find out which, and do not count the goal as met.

All figures predate a change that sends the datagrams in bursts 8 ms apart instead of 32, because 300 at once had raised the latency's p99. Its cost is not measured.

## Profile and roofline

In run A, of 8.7%: `sendmmsg` 3.5 (6,250 datagrams a second at 5.6 µs), visiting each session every 2 s 1.0, sending the frames every 30 s 0.6, the subscribers' timers 0.4, the Go runtime's monitor and scheduler 1.4, and the idle task 1.5. The sends alone almost use up the goal on this machine. With a datagram every 4.5 s, which leaves P3 no margin, they would be 2.3%.

Not built: a second timer wheel that visits subscribed sessions every 30 s (at most 1%), and sending through AF_XDP, which needs root.

## From 2 to 3 s

No verdict exists before 3 s, so the longer interval moves a crash's latest reset only from 3.2 to 3.45 s. But a gateway on the losing side of a partition sends for another 1.5 s, and its clients would ask at 5 s. Every quorum needs gateways or control nodes, whose silence shows after 0.5 s. From then on each datagram announces 2 s. 24 clients in different phases were reset within 4.07 s, against 4.13 s for 8 with a constant 2 s.

## Learning the verdict

A client of fc94469 sends 7 datagrams every 250 ms. Holding the queries until the verdict would need state and repeats. Instead, an answer states the witness's own silence, and the client waits until that reaches 3.3 s. One real process then sent 3 to 5 datagrams. Behind a proxy or without UDP it made 2 to 4 TCP connections, which need no TLS. Gateways answer those too, so such clients no longer depend on the control plane.

We did not measure 20,000 clients learning a verdict in isolation. One full-size run of `failures.yaml` with separate clients collapsed, with resets after 11.9 s, and this design may contribute. That is not diagnosed. There are three suspects:

- A client that is short of CPU time gets its answers late. After 250 ms it adds TCP, and after 750 ms TLS.
- A freeze makes the clients that miss a datagram unsubscribe and subscribe again.
- A generator's process holds 5,000 clients, with two descriptors each before any query.

## Costs

- A client holds a UDP socket and a goroutine for each gateway. The generators' resident memory for each client was about 4 KiB higher at first, and 10 to 13 KiB higher in later builds, which have other new features too.
- The gateway holds about 70 bytes for each subscriber, by calculation. Its anonymous memory was 239, 231 and 230 MiB, against 220, 224 and 238.
- The gateway hears an idle client only every 30 s, so its client timeout is up to 5% late. Timeouts below a minute allow no subscription.
- If only the direction toward the gateway fails, datagrams still arrive. A session that writes notices that through `TCP_INFO`. An idle one needs up to a minute, by calculation.

## Mistakes

- We expected 2.5 µs for a batched send.
- The first version sent the frame at the last regular visit before it was due. With an interval of 3 s that could be 4 s, and four healthy sessions caused 15 queries. The test now counts them.
- With one client for all sessions, the benchmark would have measured one datagram. It now gives each session its own.

## A later profile

With the bursts 8 ms apart, the gateway's threads ran for 9.8% of 15 s on a busy machine. Of that, `sendmmsg` was 47% (7.4 µs for each datagram, with the veth and the bridge), visits to sessions 18% with their frames, the Go scheduler 15%, and the subscribers' timers and batches 6%. The sends alone take 4.6% of a core, so **the goal stays missed** whatever happens to the rest. Without the visits that send nothing, the total would be about 8.8%; we did not build that.
