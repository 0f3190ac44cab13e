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

The probes double an idle gateway's cost. The guess was that the receipts' wakeups of all loops caused that, but the third version wakes one loop and gained nothing, so it was dropped. A probe costs about as much as a heartbeat. Letting one exchange serve both purposes would recover that, and needs authenticated receipts. It was not tried.
