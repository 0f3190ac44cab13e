# A held ACK was outside a firewall's window, and its session hung

**Found by** `TestLongRoutesKeepPromises`. In two of eight runs, one bulk session to a Linux guest with a stateful firewall hung for good, with 75 or 83 unacknowledged segments.

**Method.** The hang is rare, but its first step is not. We gave every guest a firewall, captured its packets, and replayed them through a model of Netfilter's `tcp_in_window`. No session hung in these runs, so the two recorded hangs match this cause only by their symptoms.

**Cause.**

1. A duplicate arrives during a repair, and lowers the held ACK to its sequence number. But the guest may have received a later ACK already: a retransmission can cross that ACK, and a host's copy has a refreshed timestamp. `maxHeldAckDistance` bounded only the held ACK's first value.
2. Data carries that ACK. If it is behind the guest's SND.NXT by more than 66,000 bytes and the gateway's largest window, Netfilter passes the packet without tracking its data.
3. The guest's packets then acknowledge data that Netfilter has not seen. They are invalid, so their data is not tracked either. An input rule lets them leave.
4. Every ACK for that data is invalid and is dropped. Only a further repair can end that state, by chance.

Steps 2 to 4 also occur without a pause. Against a real kernel, we lowered the ACK of one data packet. The echo continued at a distance of 65,700 bytes, and at 66,300 without a firewall. With both, no further byte arrived in the 4 s that we waited.

| Option | Decision |
| --- | --- |
| Ignore a host's copies for the held ACK | Rejected. Real retransmissions cross ACKs too, and a copy is often the only sign of a lost ACK. |
| Raise the held ACK to the last one sent | Rejected. A guest that has missed that ACK would sample its rate over the outage, with or without a firewall. |
| Resynchronize the firewall with an old ACK at SND.NXT, and then a probe | Not built. It would also cover reordering, but needs a detector and the tracked numbers, which the gateway can only guess. |
| Hold data while a lowered ACK is over 66,000 bytes behind the advertised edge | Chosen. Data already waits for a repair that has no safe ACK. It now waits in more cases, for guests without a firewall too. |

**Result.** Each row has the same seven seeds, and about 2,000 migrations.

| | Connections with an invalid packet of the guest | With an invalid ACK of the gateway | Runs with a stall above 2 s |
| --- | --- | --- | --- |
| Before | 39 | 9 | 3, of 2.9 to 6.7 s |
| After | 0 | 0 | 2, of 4.0 and 20.9 s |

**Open.**

- A data packet that later ACKs overtake by a whole window would cause the same state. No capture had one.
- The stall of 20.9 s was a wait for the persist timer at the window of 32 bytes. The release crossed a migration, and the destination cleared its timestamp echo. The guest therefore kept a timeout of 2.5 s and three backoffs.

**Tests.** `TestDataWaitsWhileTheHeldAckIsOutsideAFirewallsWindow` and `TestDataCarriesALoweredAckInsideAFirewallsWindow`.

**Later: the resynchronization.** It ends that state whatever has caused it, and needs no guess. A segment that times out twice states the guest's SND.UNA and RCV.NXT. SND.UNA minus 1 is always within the firewall's bounds: it has passed the ACK for SND.UNA, and has tracked less than one window beyond it. So a bare ACK with that number at RCV.NXT is tracked, and the guest ignores it. The guest's answer to a probe is then valid, and shows the firewall its SND.NXT.

`TestFirewallThatHasMissedADataPacketIsResynchronized` stages the state against a real kernel. It hung before, and continues after about 0.7 s. The cost is two packets for each repeated timeout of acknowledged data. The two recorded hangs still have no capture. A guest whose timer has backed off in a long pause that began in this state waits for two retransmissions (reasoned). The persist timer is in [series-of-pauses-on-a-long-route.md](series-of-pauses-on-a-long-route.md).
