# Zones

## Problem

Brokers drew gateways from the whole fleet. The loss of one of three zones therefore reset a third of the sessions to the VMs of the other two.

## Options

Only the last was built.

| Option | Judgment |
| --- | --- |
| Only the VM's zone while it has a covering gateway | A zone with few gateways fills them completely while others are empty. |
| A factor on the local gateways' weight | Some share always leaves the zone: 9% at a factor of 20 with three equal zones. |
| A bound relative to the mean session count | It spills at loads that trouble no gateway. |
| Local while the headroom is three quarters of the other zones' mean | Nothing spills in a balanced or lightly loaded fleet, and all zones fill together near capacity. |

The second offer is local too, because it carries the fallback ticket: otherwise each gateway failure would move its sessions out of their zone. The third is remote.

A fallback ticket's gateway may be lost with the session's own, and its handshake had 2 s. A busy gateway's kernel still accepts the TCP connection, so that step now has its own timeout of 300 ms, or twice the lost session's handshakes.

## Results

9 gateways, 300 hosts and 1,200 VMs on one machine, at low priority beside other work with a load average of 15 to 160. Reconnect times are those of the dial.

| Sessions | Version | Reset | Longest reconnect |
| --- | --- | --- | --- |
| 18,000 | Old nodes, and clients with the TCP timeout | 32.9%, 32.2%, 33.7% | 1.8 s, 0.8 s, 0.9 s |
| 18,000 | New, with zones | 0%, 0%, 0.01%; 0.03% in `zone_loss` | 0.3 s at most |
| 45,000 | Old nodes and clients | 32.1% | 3.2 s, with a median of 2.2 s in the last 5 s |
| 45,000 | New, without zones | 34.5% | 2.6 s |
| 45,000 | New, with zones | **11.1%**, 0.01% | 2.0 s, 0.3 s |

The first row was meant as the baseline. Its lack of any 2 s reconnect showed that its load generator had been built with the new client.

In the run with 11.1%, the machine was starved while the sessions opened, and about 43% of one zone's sessions went elsewhere. The cause is not established. A slow host raises its gateways' congestion rate, and a rate of 10 already halves their headroom. Overload and hedged handshakes are other candidates. The repetition sampled congestion and overload, but was not starved, and had neither. If congestion is the cause, spilling does not help, since the hosts are the bottleneck.

## Cost

Every session to a lost zone's VM is now reset at once, where two thirds used to wait at surviving gateways. So three times as many clients retry: see [unreachable-vms.md](unreachable-vms.md). A lost gateway's sessions return to its own zone, instead of spreading over the fleet.
