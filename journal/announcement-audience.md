# Who gets an announcement, and how often

## Problem

A host sent every location to every gateway, and repeated it with its whole chain each second until that gateway answered. A new gateway got every departure of the last minute. So a gateway's load followed the fleet's migrations and the length of its own absence. At 20,000 migrations a minute, a cut of 60 s ended with 147,000 datagrams dropped at the control socket, and a restart with 188,000 more. Heartbeats waited in the same queue, so hosts counted as unheard and sessions stalled.

Several things rest on "every gateway has every location": the end of forwarding, `wait-reboot-safe`, published services and fallback grants without a feed, and the chains for an agent that loses its disk.

## Options

Only the last one was built.

| Option | Verdict |
| --- | --- |
| Keep the broadcast, with a window for each host and gateway | Ends the drops with 150 hosts. With 12,000, a window of one location is 36,000 datagrams. Every gateway still verifies two signatures for every migration. |
| Stop announcing once the directory has the move | A gateway whose feed is cut, or a control plane that fails just after the commit, never learns it, and forwarding ends all the same. |
| A small notice to all gateways, which those with sessions answer | Needs no subscriber list, but a host cannot repeat a lost resume to a gateway that it does not know. The stall would rise from 5 to 100 ms. Kept for the resumes of QEMU and libvirt, beside the list. |
| Acknowledge by the feed's revision | Exact until a rollback, after which revisions are reused. |
| Acknowledge by the feed's age | A heartbeat that is 2 s late acknowledges what the feed has not delivered. |
| Subscribers at once; the others acknowledge by a time on the host's own clock | Chosen |

## The design

The host still awaits every gateway, so the end of forwarding and the reboot check mean what they did. What changed is how an acknowledgment comes about. A host's heartbeat answer carries its clock. The gateway's next heartbeat states the reading of that clock before which it has every change of the directory. A delay in either direction only makes the reading earlier.

- **Subscribers** are only added during a VM's stay, so there is no race between an unsubscription and a new SYN. A destination starts with the gateways in its connection table. A gateway also probes the destination as soon as it learns of a pause, which covers connections that the handoff lacks.
- **A subscriber never acknowledges through the feed.** A wrong statement about the feed therefore costs no open session anything.
- **Three chain holders** for each VM replace "every gateway keeps the chain". A fleet of up to three gateways behaves as before.
- **Late repeats answer heartbeats.** The gateway divides 2,000 a second by its number of hosts, and rounds at random. A host cannot do that, since it does not know the fleet's size.
- **The reader of the control socket only authenticates**, and queues locations and Hellos separately. A second socket with a filter would need a marker that older senders lack. A message from an unknown sender stays behind the Hellos, since it would otherwise cause another Hello for each one that waits. A host's heartbeats still share its one socket with tunnel data.

## Results

One run each of the `--fleet` scenarios, on 5 cores of a shared machine, with 150 hosts and 40,000 VMs. The storm alone leaves 10 to 20% of those cores idle. The queues and the subscribers were not measured apart.

| Three gateways, 20,000 migrations a minute | Before | After |
| --- | --- | --- |
| All traffic after a cut of 60 s, Mbit/s | 317 | 66 |
| Dropped messages after the cut | 146,864 | 0 |
| Longest echo, from 3 s after the cut | 68 s, of which the cut's 60 s were still counted | 0.4 s |
| Dropped messages, with the restart that follows | 335,156 | 0 |
| Longest echo during the restart | 7.1 s | 3.1 s |

| Gateways that start at once, up to | Migrations a minute | Longest echo before; after | Completed migrations before; after |
| --- | --- | --- | --- |
| 48 | 20,000 | 48 s; 40 and 45 s | 323; 891 and 759 |
| 48 | 5,000 | 52 s; 45 s | 192; 596 |
| 24 | 20,000 | 36 s; 36 and 40 s | 278; 1,567 and 1,744 |

So the second table misses the goal of 2 s. Before the wave, with four gateways, the longest echo was 0.5 and 2.4 s before the change, and 0.4, 0.5, 0.7 and 4.1 s after it. At 5,000 a minute its p99 was 6 ms before and 11 ms after.

## Wrong guesses

- **That bounded announcements would carry 48 gateways on five cores.** They do not. The load needs about 1.5 cores for the hosts, 1.8 for the control nodes and 48 times 0.04 for the gateways' heartbeats and feeds. The three processes with the 150 hosts got 0.9 cores, as their share among 54 processes. The hosts then count as unheard and the directory falls behind, which makes every gateway a recipient again. A quarter of the rate collapses too, so migrations are not the only cause.
- **That what the directory lacks is little, and can go to a new gateway at once.** In that wave it took a fifth of the hosts' time. Now only subscribers and chain holders get it. The wave collapses all the same.
- **That a higher priority for those processes would correct this.** With a niceness of -10 the gateways starved instead, and got 63 verdicts. The fleet then sent 144 Mbit/s without any migration. By the code, each observer asks 9 nodes about each suspect four times a second, which is quadratic in the silent gateways; the traffic was not classified. A bound on the suspects that an observer asks about at once is the next thing to try, against the time limit for a zone's verdicts.
- **That the answers to an attachment name all subscribers.** An agent with an empty disk attaches its VMs before it knows the gateways. With the control plane killed just before a move, idle sessions then stalled for over 2 s in half of the loaded runs. Such a stay now notifies all gateways of each location.
- **That notices from such a stay suffice.** Without a control plane, the agent learns of each gateway only from its next heartbeat, and may hand the VM over before. With seven gateways, an exchange on each idle session then took 0.9 s in all, or 2.1 s if that agent also exited, against 5 ms with the broadcast. The handoff now carries the flag, and the destination notifies all gateways of its resume.
- **That the new failures of `TestSimulation` came from this change.** The previous code failed 4 of 250 other seeds in the same way. Its agents loaded connections from an old disk without the registrations that a state file has, and so never asked for the verdicts.

## What still follows the fleet

- Each gateway gets every location from the feed, and all announcements while its feed is behind.
- A resume under QEMU or libvirt costs every gateway one datagram, and libvirt's fallback grant goes to every gateway.
- A host keeps a departure's record for as long as a live gateway is cut off from it.
