# When a gateway covers a host

## Problem

A gateway counted a host as covered while it heard any control message from it. A host that hears nothing sends heartbeats by itself, and control messages use another port than data. So with a one-way partition, or a firewall on the data ports, the gateway stayed in the offers. 6 of 10 dials failed after 5 s with "check the guest's firewall", and no other offer was tried.

## Options

Only the chosen one and its variant below were built.

| Option | Verdict |
| --- | --- |
| Count only answers to heartbeats | Finds the partition, and not the firewall. Its equivalent, a question on the control port, remains for agents without receipts. |
| Use the paths' own silence | A path has probes only while it has traffic, so the first sessions would be the test, and nothing would restore the coverage. |
| Probe every host from every port each second | 9,600 probes a second for 1,200 hosts and 8 loops |
| All ports once, then one port a second, staying on a port that does not answer | Chosen. A lost host is found in 2.2 s, and a single blocked port one second later for each further loop. |

A check fails after six unanswered probes, not after a time, so that a gateway's own freeze uncovers no host.

## The dial

Until the brokers know, dials still arrive. One toward a silent path fails after 2 s with `ingress_unavailable`, and the client takes the next offer. The benchmark's `one_way_partition` had no failed dial in three runs, and a p99 of 2.06 s.

An unanswered SYN on a path that seems to work also gives the other offers the attempt's last 2 s. The data ports of an older agent cannot be checked, and a guest may block one ingress address. The price is that a guest that drops all SYNs is reported after 7 s instead of 5.

## Cost

CPU time of an idle gateway with 4 loops and 200 hosts on loopback, in ms a second. The versions ran alternately on a machine with a load average of 130 to 310 on 32 cores.

| Version | Three runs |
| --- | --- |
| Heartbeats only | 39, 27, 27 |
| With the probes | 70, 54, 50 |
| With all hosts probed from the same port in one second | 66, 53, 52 |

The probes doubled an idle gateway's cost. The guess was that the receipts' wakeups of all loops caused that, but the third version wakes one loop and gained nothing, so it was dropped.

## One exchange for both purposes

At the customer's size, the probes and their scheduling took 5.4% of a gateway's CPU time, and 11.6% with 4,000 hosts (`fleet-cost.md`). Now the heartbeat request itself leaves from the data ports in turn, and the host answers to its source. Every eighth check adds the control port. That makes 1.125 exchanges a second instead of 2, and removes a goroutine, a table, a probe purpose and the question for older agents.

`TestVerdictInALargeFleet` had not modelled the probes. With them, its hosts that handle 60 messages a second showed that repeats on a timer keep a slow host saturated. Times are until the last node has the verdict, and the limit is 5 s.

| Variant | Four cases with slow hosts |
| --- | --- |
| Repeat every 200 ms, as the probes did | 12.6 to 19.9 s |
| Repeat only after an answer on the control port | 10.1 to 12.7 s |
| The first check takes one port at a time | 6.8 to 15.4 s. Late answers to earlier checks counted as evidence of loss. |
| Answers return the check's index | 4.1 to 4.9 s, with too many messages |
| A pending check replaces the heartbeat of its slot | 3.6 to 4.4 s; three of twelve runs above the test's limits |
| The first request leaves from a data port (chosen) | 3.5 to 4.1 s |

The price:

- A host that stops answering is uncovered after 2.5 s of running time instead of 2.2 s.
- A firewall on the control port alone is found after up to 9.5 s instead of 2.5 s. Sessions work without that port, but their migrations wait for the feed.
- An answer on a data port can overtake more than 64 control messages, which the replay window then drops. Gateways counted none in 430 s of `gentrix.yaml`, 33,904 in a run with lost gateways and cut-off hosts, and 1.4 million on a saturated network. That this is their cause is a guess. The messages are repeated. A larger window was not tried.

## The control port, and the replay window

P4 asks for an answer "on the ports that carry data", so 9.5 s for the control port did not break it. But a gateway without that port hears no announcement, and should get no sessions. A block of the whole port also silences every gateway and control node. While all of those have missed a heartbeat, each check now takes the control port too, and coverage ends within 3 s at no cost in normal operation. A block toward single hosts still takes up to 9.5 s.

The drops of replayed messages were no random loss. In all runs without saturation, only gateways that had just restarted counted them, apart from 3 on one other. That fits hosts that send a new gateway more than 64 announcements, which wait behind 1,200 signature checks while a heartbeat's answer overtakes them. With a window of 1,024, a full-size run with two restarted nodes and saturated links had none, against 33,904 and 32,568.

A removed host that still ran exchanged 2,900 Hellos a second with each gateway: its heartbeat came from an unknown sender, which caused an introduction, which caused a Hello and a heartbeat. An endpoint whose Hello was refused now gets no introduction for up to a second.
