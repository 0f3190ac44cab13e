# Both sides of a partition issued verdicts

**Found by** the independent check of clients' histories. The case of old agents was in [verdict-quorums.md](../verdict-quorums.md).

**Symptom.** One of three gateways was stopped. Another, with most hosts, won a partition as half of the gateway nodes. The stopped one then started on the losing side, which so had a majority too, and the sessions of both sides were reset.

**Cause.** The quorums overlap only within one set of nodes, and each observer counted the set that it knew at that moment. Hosts that joined had the same effect. Separately, the quorum without hosts took an agent of 0.1.0, which sends no objections, for one that has none.

**Fix.** An observer notes which hosts and gateway nodes have joined since it last heard each gateway. A verdict needs a quorum both with and without them. A new gateway node says so in its confirmations, for observers that have restarted too. `MayBeSuspected` counts both ways as well. An agent of 0.1.0 that is heard and has not confirmed counts as an objection; a control node, which does not hear hosts, leaves such verdicts to the gateways.

**Rejected.**

- Counting stopped gateway nodes: with several of them, no verdict would be possible without the control plane.
- Letting no gateway agree that has never heard the suspect: after all gateways restart with most hosts down, their predecessors would get no verdict.
- Counting only the earlier nodes: a few of them could outvote many later ones that do hear the suspect.

**The first version had a regression**, found by the independent test of the fix. With 3 of 5 hosts down, one gateway froze while another was between its stop and its start, and it got no verdict. So new gateway nodes do count if the suspect's last heartbeat said that it heard no majority of the hosts.

They also count if half of the earlier hosts confirm, as after the loss of one of two racks: the suspect's side then has no quorum. If that is a partition, the suspect does not expect a verdict, and learns it only at the end.

**Cost.** If a gateway and most hosts fail within about 1.5 s, starting a new gateway node no longer completes a quorum. The hosts' return, a start of the lost gateway's node or `node remove` ends that.

**No rule avoids that cost.** Take side A with gateway g0 and most hosts, and side B with g1, the control nodes and the other hosts. g2 then starts on B.

1. If B has crashed, g0 must issue a verdict on g1: resets are promised without the control plane, given most hosts and half of the gateway nodes.
2. If A has crashed, the cost would be avoided only by a verdict of B on g0.
3. In a partition, A receives exactly the messages of 1, and B those of 2. Both would issue verdicts.

Counting a stopped g2 on both sides would give up 1 instead of 2. A missing verdict delays resets, while two verdicts end every session, so 2 yields.

The store cannot decide between the sides. Only B can write to it, but A's verdict in 1 is promised without it, so A never asks. For the same reason, storing the joins so that they outlast a restart of B's observers was not built: it would also withhold the verdict after a power failure that restarts those observers and leaves A down, which is more common than such a partition.

**Not covered.** A gateway that lacked most hosts and regains them only on the other side of the partition, a host that joins while every observer of its side restarts, a new gateway node that also crashes and restarts while every other observer does, and `node remove --force` of nodes on the other side.

**Tests.** `TestJoiningNodesMakeNoQuorum`, `TestJoiningGatewayCountsIfTheSuspectHadNoHosts`, `TestJoiningNodesEndNoSuspicion` and `TestHostWithoutObjectionsPreventsAVerdict`. In `TestQuorums`, the observer now hears the suspect once, since it would otherwise be a new node.
