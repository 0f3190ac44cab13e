# After a zone's loss, the surviving gateways stayed saturated and moved their sessions onto each other

**Found by** the independent test of the system's limits. It remained after the [clients' congestion control](../client-congestion-control.md).

**Symptom.** Two of six gateways were lost, and a third 20 s later, on links at half of their packet rate. Sessions stalled until the run's end after 60 s, and the last reset took 17 to 20 s.

**Cause.** A capture showed three of the gateway's own mechanisms that answered a queue with more packets:

- The ACK of a guest's handshake and its probe were repeated every 20 to 60 ms. On a queue of 300 ms, a new session cost 20 packets each way instead of 2.
- Each retransmission of a guest drew a second ACK, although the first was still in the queue.
- A probe that was 0.5 s late started a burst of 100 probes a second, a tenth of these links.

The links then drained at different times. The last gateway compared itself with peers that had just recovered, became degraded, and saturated them again with its sessions.

**Fix.** The handshake's ACK is repeated only after a receipt has followed it. A retransmission that has crossed its ACK gets no answer. A gateway whose link has a queue does not count a peer that had one in the last minute, and then sends no bursts. [link-shaping.md](../link-shaping.md#a-zones-loss) has the numbers, and what remains.

**Tests.** `tcp.TestHandshakeAckIsNotRepeatedWhileItIsInTransit`, `tcp.TestRetransmissionThatCrossesItsAckGetsNoSecondOne` and `health.TestLastOfSeveralSaturatedLinksIsNotDegraded`.
