# The repairs after a cut saturated the returning hosts' link

**Found by** the fleet runs (`fleet-scale.md`): after a third of the hosts had been cut off, streams continued up to 7.4 s late. That was put down to their backlog.

**Staging.** The cluster of `paced-backlog-after-migration.md` lost 20 of its 60 hosts for 10 s. On an unlimited link, every stream continued within 0.6 s. With 2,500 packets a second between those hosts and the gateway, about three times their usual rate, the last took 9 s.

**Causes.** Most of the load was no backlog.

1. Each connection repeated its probe after 20, 40, 80 ms and so on, while the first still waited in the queue. One capture had 8,500 probes in 6 s, and their answers, against 1,300 data segments.
2. Each repair sent 16 ICMP errors, and repeated them every 500 ms: 6,200 packets.
3. That queue made the path congested, so the agents withheld their copies of the lost data until 3 s after its end. The worst sessions waited for that, since gVisor ignores the ICMP errors.

**Fix.** A repair repeats a packet only after a receipt has followed it. With timestamps, the ICMP errors are limited to the doublings that fit in twice the guest's silence, which is 7 after 10 s. An agent answers such an error with the copies that it names, also under congestion.

| One run each, ms | Toward guests: p50, maximum | Toward clients: p99, maximum | Streams over 2 s |
| --- | --- | --- | --- |
| Before | 1,895, 6,353 | 7,870, 9,006 | 356 |
| Fewer probes and errors | 857, 3,156 | 7,825, 8,385 | 139 |
| Requested copies too | 548, 3,127 | 3,589, 3,998 | 134 |

**Cost.** The repeat of a lost probe waits for one more round trip.

**Still open.** One probe and one ACK for each connection, idle ones included, and the real backlog still fill that link for about 3 s. The windows of 80 paths do not know that they share it. `failures.TestKnownBugBacklogSaturatesAReturningHostsLink` shows an interactive session that waits behind such a backlog.

**Tests.** `tcp.TestRestartRepeatsNoPacketThatIsInTransit` and `datapath.TestCongestedGatewayGetsTheCopiesThatItRequests`. Five scripted tests in `restart_test.go` now expect the smaller numbers of ICMP errors.
