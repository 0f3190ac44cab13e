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

**Cost.** Public ports close 3 s into an outage of the control plane. A change to any publication, from about 1 s before a gateway's feed falls silent, closes all its ports from 3 s until the failover. A time for each port would narrow that, at the cost of a list in each reply.
