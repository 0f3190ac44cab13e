# Who may declare a gateway dead

## Problem

In fc94469 one observer and a majority of the hosts made a verdict. That failed in both directions, each seen on real processes:

| Case | fc94469 | Test |
| --- | --- | --- |
| One control node and most hosts are cut off for 6 s | At the heal, every gateway ends with all sessions | `failures.TestCutOffHostsEndNoGateway` |
| A gateway's machine is lost while half of the hosts are down | No reset in 10 s | `failures.TestGatewayLossWithMostHostsDown` |
| A gateway on the losing side still reaches one node and its clients | The guests are reset, and the clients hang | `failures.TestLosingSideOfAPartitionResetsBothEnds` |

The two quorums came with the design. `TestNoPartitionHasTwoQuorums` checks their overlap for all groups of up to six. These decisions were open.

## Objections

The quorum without the hosts needs to know that no host hears the suspect, and a host that did used to send nothing.

| Option | Result |
| --- | --- |
| A heard host that has not confirmed objects | Only reasoned about. It needs no new message, but one slow host among 600 then blocks the verdict, and control nodes do not hear hosts. |
| An objection that counts for 500 ms | Only reasoned about. Two lost answers in a row would end a gateway that one host hears. |
| An objection that states the host's silence, and stands until that would reach 2.5 s | Chosen. After a real crash it has expired before anyone suspects. |

The deterministic simulation then found a verdict on a live gateway in 1 of 300 seeds: the control node reached no host, so it saw no objection, while the gateways that confirmed to it had all received some. Observers now pass a standing objection on with their confirmation, and 600 seeds pass.

A host of fc94469 never objects. While no host that hears it is upgraded, a gateway that is cut off from most gateways and most control nodes at once therefore gets a verdict.

## Load

Observers ask each other before they poll all hosts, so a side without a quorum polls nobody. In the model of [verdict-load.md](verdict-load.md), with seeds 0 to 2, every node had the verdict after 2.91 s and 6,300 messages with idle hosts (before: 2.91 s and 6,000), and after 3.81 to 3.86 s and 19,400 with slow ones (3.85 s and 18,000).

If no sampled host answers, the poll starts 500 ms late. Without an answer the round trip is unknown, and all groups would poll slow hosts at once. The verdict then takes 4.05 s instead of 3.5.

## The heal

We had noticed that witnesses of several sides could add up to a quorum in the moment of a heal, and wrongly took that for rare. The independent check hit it with its first seed: three sides without a quorum, and two live gateways ended 30 ms after the heal.

Counting a witness only after some time of contact would cost an ordinary verdict nothing, but a control node has no steady contact with hosts. So an observer with a quorum now asks the suspect itself for 200 ms (`failures.TestHealWithoutAQuorumEndsNoGateway`). Every time above is that much later.

## The losing side

A gateway that hears some node neither ends itself nor learns its verdict, and its heartbeats keep its clients from asking.

| Option | Result |
| --- | --- |
| End the incarnation when the unheard nodes make a quorum | Rejected. They may just be down, and sessions must then continue. |
| Stop the clients' heartbeats | Rejected. Idle sessions would end at the client timeout. |
| Send them every 8 s | Chosen. Clients ask the witnesses after 2.5 s, released ones too, and reset only on a verdict. With 4 s, one phase of the heartbeat would miss a verdict at 3.5 s until 6.1 s. |

## Dead neighbors

The kernel charges a datagram that waits for ARP to its socket. With Debian's `wmem_max`, four dead hosts on a gateway's subnet stopped its heartbeats for almost 3 s.

A larger buffer needs `CAP_NET_ADMIN`, and only moves the limit. Sending less to silent hosts does not suffice for 600 of them: 3 s of heartbeats are 1.5 MB. A second port would be refused by the peers. So each socket has a second descriptor on the same endpoint, for the machines on which no peer is heard (`failures.TestDeadNeighborsDelayNoHeartbeat`). A peer is unheard after 2.5 s, and the kernel keeps a neighbor's entry for at least 3 s.

Hosts exchange no heartbeats with each other, so packets that one forwards to a dead host still use its first descriptor.
