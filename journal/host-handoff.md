# Who holds a VM's epoch, and how an old host forwards

## Problem

An agent may restart with a current, old or empty disk and must never announce a wrong location. A VM may return to a host that still forwards for it, and that host's cleanup may be late. The options below were reasoned about; only the chosen ones were built.

## The epoch

| Option | Verdict |
| --- | --- |
| Store locations on the agent's disk | An agent cannot tell that its disk is old, so it could not use them. |
| Ask the directory after a restart | Fails during a control-plane outage, and the directory may lag. |
| Take epoch + 2 at every attachment after a restart | Needs no further rule, but attaching a VM that has left would outrank its real location. |
| The hypervisor keeps the epoch, and the table starts empty | Chosen. `Resume` and `Abort` take the handoff, so both work on an agent that has just restarted. |

One window remains: the agent announces a pause and exits before the hypervisor has the handoff. Gateways then hold (e+1, paused) while the VM runs at e.

The first design repaired this from acknowledgments alone: a running host that learns of a newer paused location takes the next epoch. Working through the cases for the simulation showed a hole. The hypervisor never learns of that increment, so after a second restart and an immediate migration the destination runs at an epoch below the one that gateways hold. Letting a running host override any newer location closes the hole, but turns one mistaken `Attach` into lost sessions. So the hypervisor, which knows that its `Pause` had no answer, attaches with e+2. The repair from acknowledgments stays for hypervisors that do not, and never overrides a VM that runs elsewhere.

## Forwarding

In A to B to A, host A is both forwarding and prepared. Packets from a gateway that is two moves behind must go to B, and those that B sends back must be buffered. The hop count cannot separate them, since a gateway may also send directly. Instead each forwarder writes its entry's epoch into the packet, and forwards only packets with a lower one. A prepared host buffers from its expected epoch on. Epochs strictly increase along a path, so loops are impossible and the hop limit only bounds long chains.

An old host does not shorten a chain when it learns a newer location: the final host has no registration of it and would drop its packets.

A prepared destination does not answer probes. It cannot know that the pause has happened, so "paused" could be false, and UnknownVM would cause a directory lookup for every migration.

## Check

`placement/simulation_test.go` runs four host tables against three real gateway tables, with 20% loss, 20% duplication, delays of up to 2 s, partitions, restarts, aborts and late cleanups. It checks that no host states a location that was never true, that only the owner delivers, that a host that may reboot has no dependent gateway, and that all nodes converge. Seeds 0 to 199 passed on the first run; the simulation in `test/deterministic` has since replaced it.

## Announcements at attach

At first every attach was announced like a resume, with repeats after 5, 10 and 20 ms. Starting 40,000 VMs on 1,200 hosts under 16 gateways made 640,000 announcements, whose repeats grew faster than the gateways could answer: 5.0 million UDP drops, heartbeats lost among them, and 109 of 5,000 sessions open after the ramp-up. At the size of `storm.yaml`, gateways refused sessions with "does not hear host" in the first seconds.

A new VM is now not announced, because no gateway has a session to it and each ticket carries its location. An attach after an agent restart is announced, and repeated once a second; a gateway whose sessions wait for that VM probes it every 100 ms anyway.
