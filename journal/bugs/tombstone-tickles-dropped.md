# A guest's firewall dropped a tombstone's tickles

**Found by** the [soak](../soak.md), in 4 of 3,611 resets, and once by the [independent check](../independent-check.md). Each session had moved, its first gateway was alive, its guest had a stateful firewall, and its VM migrated around the holder's verdict.

**Cause.** After that verdict, both the agent and the first gateway's tombstone try to reset the guest. On a running VM the agent is normally first. During a pause the tombstone's claim is pending, so the agent asks before its reset, and grants the claim. The record then names a live gateway, and the agent resets nothing. The tombstone's leg has never had a TCP endpoint, so its tickle had 0 in both numbers. With `ct state invalid drop`, that passes for one connection in four, and fails for the others in every round. [guest-resets.md](../guest-resets.md#stateful-firewalls) has the same fault in the agent.

No test had a tombstone and a firewall together, and the simulation's tombstone gets an answer to every tickle. The records have no packets, so that their five cases had this cause is inferred from the conditions. In one of the soak's two events the verdict fell into a pause. In the other it followed the resume by 35 ms, so the tombstone must have won the race on a running VM.

| Option | Verdict |
| --- | --- |
| Keep the numbers of the commit in the tombstone | Not built. They fail after 2 GiB on the successor. |
| Let an orphan's claim start the agent's reset | Not built. It would add the tickle SYN, and leave one implementation. But it changes the fencing protocol, and older agents would still need the tombstone's tickles. |
| One quadrant in each round | Not built. The fourth would follow the verdict by 1.8 s, too close to the limit of 5 s. |
| Random numbers in all four quadrants, as the agent sends them | Chosen. |

**Test.** `TestTombstoneResetsAGuestBehindAStatefulFirewall` in `test/mobility` kills the holder in a pause of 5 s. Without the fix, 18 of 24 connections were open 10 s after the resume. With it, all were reset within 6 ms. In one run each, 504 connections took 27 ms, and 16 behind DNAT, a rejecting firewall or a SYN proxy at most 9 ms.

**What remains**, by reading:

- A fence passes no SYN, so a tombstone has no tickle SYN. Before Linux 6.1, netfilter also drops segments with old numbers, and such a guest is reset only when it sends.
- A NAT or a rejecting firewall answers some of the four tickles with a RST, which releases the leg. The gateway still answers the socket's ACK with a RST, but does not repeat the exchange if a packet is lost.
