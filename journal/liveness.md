# Liveness and control messages

## Problem

A dead gateway's sessions must be reset within 5 s, with the control plane down, and a live gateway must never be declared dead. The rule (3 s of silence, confirmed by a majority of the hosts) came with the design. These decisions were open. They were reasoned, not measured, unless a figure is given.

## Which hosts make a majority

| Option | Result |
| --- | --- |
| The hosts that the observer hears | Rejected. An observer that reaches one host, which is cut off from the suspect, has a majority of one. |
| All registered hosts | Chosen. Hosts that are gone for good must be removed, or they count against every verdict. |

A node that has not applied the feed's snapshot knows only some hosts, so it issues no verdict.

## Query load

If 16 gateways are partitioned from each other and each asks 1,200 hosts about 15 suspects four times a second, that is 1.15 million messages a second for as long as the partition lasts. An observer now asks 8 random hosts, and all of them only after one confirms. A real failure costs one more round trip, and the partition 7,700 messages a second. That was not enough for slow hosts; see [verdict-load.md](verdict-load.md).

## Loss

With heartbeats once a second, two or three consecutive losses make a host confirm. At 5% loss in a fleet of one host, that is once in 400 to 8,000 seconds. A gateway therefore repeats an unanswered heartbeat every 250 ms, so that about nine losses are needed. The repeats now start later, which leaves about eight ([verdict-load.md](verdict-load.md)).

## Authentication

| Option | Result |
| --- | --- |
| One cluster-wide HMAC key | Simplest, but any host could forge any other node's confirmations, and rotation needs a key ring on every node. |
| A signature on each message | 1,200 heartbeats a second at about 50 µs each for signing and checking. Rejected. |
| Pairwise keys from an X25519 key in each signed registration | Chosen. Keys are new in each incarnation, so there is nothing to rotate, and a restarted receiver cannot be fed old messages. |

The cost is an introduction: a message to a node that has restarted is lost, and answered with a Hello. Every sender repeats its messages anyway.

The first idea for restarts was to retire the older incarnation at an endpoint when a Hello arrives. A delayed Hello of the older one would then retire the live one for good. Nothing is retired now: whoever last sent an authenticated message owns the endpoint, and a wrong choice heals at the next message.

That still let a replayed Hello of a host's previous incarnation evict the current one. The current one returned with its next Hello, but with an empty replay window, so recorded messages were accepted again (`TestReplayOfAPredecessorKeepsThePeer`). Remembering evicted incarnations does not help a node that never saw the predecessor, and a start time in the registration would trust a clock; both were only reasoned about. Now a Hello that contradicts a known host or control node makes a candidate, which replaces the peer when it echoes a nonce. That adds one round trip after a restart.

## Idle cost

An idle fleet on one machine took several cores before the first session. A profile showed 3.5 context switches and 145 µs at the host for each heartbeat. The protocol's own work is a few microseconds; the rest was wake-ups and cold caches. Timers and the feed were negligible.

400 idle hosts and 32 gateway processes on a virtual machine with 8 cores, three alternating runs each:

| Version | Hosts, cores | Their context switches a second | Gateways, cores |
| --- | --- | --- | --- |
| Before | 2.08, 2.29, 2.09 | 46,000 | 1.67, 1.86, 1.69 |
| Control messages through a raw `sendto`, which does not wake the runtime's monitor thread | 1.34, 1.31, 1.41 | 18,000 | 1.75, 1.72, 1.87 |
| Also one wall-clock slot for each receiver | 0.55, 0.59, 0.51 | 8,200 | 1.25, 1.31, 1.10 |

Neither changes a message, and no heartbeat is later than before. The slots have a cost where many gateways share a machine: they all tick together, and their wait for a core rose from 2.3 to 3.2 cores to 7.3 to 8.9 (4.3 to 6.2 before both changes).

Two options were only reasoned about. Heartbeats that the hosts start would wake each gateway 1,200 times a second instead. A second socket on the same port, which receives only heartbeats and is read once a tick, would remove the remaining wake-ups. It needs `SO_REUSEPORT`, which would let a second agent start, and real hosts gain nothing from it.

## Clocks

Tickets expire on the gateway's uptime, which the broker extrapolates from its reports. Wall-clock expiry would have needed a skew check and a "not ready" state.
