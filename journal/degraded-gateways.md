# Degraded gateways

## Problem

Liveness is binary. A gateway with 20% loss, a saturated link or unreachable hosts stayed `ready`, and up to all of its sessions stalled for the whole fault. Transfers can move them. What was missing is a decision that a fault of the fleet, of a host, of a client or a tenant's load does not trigger.

## Options

Only the last one of each group was built.

| Question | Option | Verdict |
| --- | --- | --- |
| Who decides | The control nodes, from the reports | Reports use TCP on the faulty link, and sessions must not depend on the control plane. |
| | The gateway, against fixed thresholds | A fault of the fleet would empty every gateway. |
| | The gateway, against the samples in its peers' heartbeats | Chosen. Four datagrams a second get through almost any loss. |
| Loss toward hosts | The guest legs' retransmissions | A guest can feign them. |
| | The coverage checks | They use the data ports, which a tenant's flood overflows, and a small fleet has three samples a second. |
| | Probes from the control port | Chosen. They are `Challenge` messages, which every role of 19bcf43 echoes without a side effect. A heartbeat request makes the host repeat locations. |
| Loss toward clients | Probes of the client port | They do not cross the clients' route. |
| | `TCP_INFO` of a sample, without the two worst tenants | Chosen. A single tenant's fleet gets no such detection. |
| A tenant's load | Exempt the busiest gateway | Loss raises a gateway's cost by its retransmissions, so a fleet of one tenant would be exempt for good. |
| | Exempt 1.5 times the peers' traffic, if one tenant causes the excess | Chosen. 60 downloads on a link of 5,000 packets a second lost up to all probes, and moved nothing. |

## Results

One run each, on 4 cores of a machine whose load average was 50 to 135. One of six gateways has the fault, with 120 hosts, 60 dials a second and migrations. Its equal share of new sessions is 17%. 19bcf43 had 53 to 976 stalled sessions in the same faults, and 6 with loss on the underlay.

| Fault | Sessions on it | Nearly all committed after | Stalled over 2 s in the last 10 s | New sessions |
| --- | --- | --- | --- | --- |
| 20% loss, for 30 s | 924 | Not sampled; 6 s with 537 | 0, but 2 in the 10 s before | 4.0% |
| 20% loss to the hosts, for 20 s like those below | 937 | 6 s | 0 | 1.2% |
| 20% loss to the clients | 1,033 | 6 s | 1 | 1.7% |
| 6 Mbit/s; 4 Mbit/s | 970; 956 | 6 s; 8 s | 0 | 1.0%; 0.7% |
| Half of the hosts | 498 | 5 s | 0 | 1.9% |
| All hosts | 977 | 6 s | 0 | 0% |
| All clients | 554 | 6 s | 0 | 0% |

While other programs saturated those cores, three runs left 3, 3 and 291 sessions stalled. In the last, the successors were too slow for most transfers. In one of the others, two sessions never moved, probably because the fault interrupted their handshakes. A gateway that runs 2% of the time, and 5% loss, are below the thresholds on purpose. The shorter retransmission timeout of the transfer streams and their early opening were not measured alone.

## Wrong guesses

- **That a failed probe of the client port shows an unreachable port.** Under 20% loss in the whole fleet, a series of them degraded a gateway. It now also takes a waiting session, no input and a clean underlay.
- **That each symptom can be compared by itself.** With overloaded hosts, some gateways saw loss and others silent hosts. Those without an answering host probed the control nodes instead, and so looked perfect. Four of 24 gateways became degraded and 14 tried to move some hosts' sessions. A peer now counts only if it is healthy in every respect.
- **That a sample of too few probes should count as no loss.** A peer that had yet to raise its rate was then evidence against the gateway. Turning the bursts off under shared loss had the same effect once in a simulated hour, so they are only smaller.
- **That transfers get through a saturated link.** With 20 downloads on 500 packets a second and queues of 0.5 s, none did in 20 s, and with 0.1 s the last took 16 s. Holding the flows' data made that 8 s in both.
- **That a link which loses 60% of the probes has no working session.** With that loss toward four of five hosts, a client of 19bcf43 on the fifth had echoes of 6.0 and 5.9 s, a minute apart, because another session could not move. The hold now covers only sessions that can move, and repeats only after a commit. Ending it early instead would still have stalled the others while the transfers fail. The cost is that their downloads can keep the link saturated.
- **That a peer which does not lack clients is reached.** One without sessions never lacks them, so a cut of both gateways' client ports moved all sessions to the empty one. Peers now state whether the brokers reach them. `client_loss` keeps this weakness: to count only peers with a measurement would leave a busy gateway among idle ones undetected.
- **That any node can stand in for a missing host.** With one host, two of the three targets were control nodes, and a cut from the control plane degraded the gateway. At most one is a target now.

## Still wrong

40 clients that send 2,000 messages a second into a link of 300 packets kept it at 70 to 100% loss, with or without the hold, and at most one session moved in 20 s. The gateway cannot pace its clients' packets. A frame that tells clients to pause would end that. Queues of several seconds also exceed the 2 s of a freeze and the 3 s of a stream's dial.
