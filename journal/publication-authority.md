# Who confirms a gateway's published settings

**Problem.** A gateway that was cut off from the control plane admitted the clients of an unpublished service for 20 s. Brokered sessions stop after 3 s. The only evidence was the feed's heartbeat, which comes from one control node, and a gateway needs 4 s to give up on a silent one.

| Option | Result |
| --- | --- |
| Close after 3 s without a feed heartbeat | Tried [earlier](bugs/cut-off-gateway-keeps-publication.md): refusals for over 1 s in five of six freezes of one of three control nodes. Tried again by removing the confirmation below: both gateways refused from 2.1 s after they lost their feed's node. |
| A faster failover of the feed | Not built. Each failover repeats the whole snapshot, so a short timeout would turn a slow control node into a load on all of them. |
| Each reply to `ReportGateway` has a revision of the publications | Not built. A deletion leaves no record with a revision, so a control node that has listed the store cannot compute the one that its peers have. A restore also breaks the order. |
| Each reply has a digest of them | Not built. Records carry their backends' locations, which differ between control nodes, so it needs a canonical encoding that all versions share. |
| **Each reply has the time since the last change** | Chosen. |

**The rule.** A control node with quorum states how long ago it last applied a change to a publication, and how stale it may be. If that change precedes the gateway's last confirmation, the gateway has it, and its confirmation advances. Only durations on monotonic clocks are exchanged. A listing of the store counts as a change, so a restarted or restored node confirms nothing that it has not seen unchanged.

The feed's heartbeat remains a confirmation. So control nodes of 19bcf43, which lack the field, need no special case and no upgrade order. Until they are upgraded, the freeze of one has the first row's cost.

**Measured.** Three control nodes and two gateways, on four shared cores, with a new session on each gateway every 20 ms. Each control node was frozen four times, for 6 s each: no refusal in 24 observations. I had expected some for a frozen etcd leader, since an election of up to 2 s and two intervals of 0.5 s just reach the limit. That margin is thin, and a slower election closes the ports briefly.

**Cost.** Public ports close 3 s into an outage of the control plane.

## A change behind a stale feed

The first version accepted that a change to any publication, near a fault of the feed's control node, closed all of a gateway's ports from 3 s until the failover. That looked like a coincidence. It is none: the window is 5 to 6 s long, and the creation or deletion of any backend VM is such a change. `TestPublishedServicesKeepPromises` failed at its first independent run, with 18 refusals while one control node was cut off from the others.

| Option | Result |
| --- | --- |
| A time for each port | Not built. It needs a list in each reply, and the changed port still closes. |
| Leave the feed when it has confirmed nothing for 1.5 s | Not built. During an election no node confirms, and the next node in turn may be the frozen leader. |
| **Move the feed to a node that reports a change, and whose confirmation is 1.25 s later than the feed's** | Chosen. It repeats a snapshot only where the ports would otherwise close, and goes to a node that has just answered. A stream must have been current once, so that a slow snapshot is not repeated for ever. |

A quorum round that has waited for an election confirms only its start. The interval now counts from that start, so the next round follows at once instead of 500 ms later.

**Measured** with both changes together: three control nodes, three gateways, four shared cores, a publication changed every 400 ms, and a new session on each gateway every 20 ms. The table counts gateways that refused a client. The snapshot had one VM; a large one uses up more of the margin.

| Fault of each control node in turn | Before | After |
| --- | --- | --- |
| Frozen for 6 s | 22 of 27, for 1.0 to 1.9 s | 0 of 54 |
| Cut off from the others for 7 s | 24 of 27, for 0.9 to 2.5 s | 0 of 54 |
