# A probe after a guest's FIN opened another socket

**Found by** the independent test of the stream fixes, with Linux 6.1 under QEMU.

**Symptoms.** A guest with SYN cookies echoed 10 bytes and closed, and its client stayed idle. The guest then accepted each session a second time.

**Cause.** That kernel checks a cookie only by the difference of a segment's acknowledgment and sequence numbers. Once the socket is gone, any segment matches for two minutes after the handshake if both directions have carried about the same number of bytes.

**Fix.** Probes after a guest's FIN and the tickles after an abort stay eight sequence numbers away from that difference.

**Still open.** The client's later bytes match in the same way, and their sequence number is fixed. An older acknowledgment number would move the guest's RST out of sequence. A probe before each such write would find the missing socket, at the cost of a round trip; it has not been tried.

**Test.** `tcp.TestProbesForAClosedSocketMatchNoCookie`.
