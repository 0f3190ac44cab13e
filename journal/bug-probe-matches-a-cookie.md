# A probe after a guest's FIN opened another socket

**Found by** the independent test of the stream fixes, with Linux 6.1 under QEMU.

**Symptoms.** A guest with SYN cookies echoed 10 bytes and closed, and its client stayed idle. The guest then accepted each session a second time.

**Cause.** That kernel checks a cookie only by the difference of a segment's acknowledgment and sequence numbers. Once the socket is gone, any segment matches for two minutes after the handshake if both directions have carried about the same number of bytes.

**Fix.** Probes after a guest's FIN and the tickles after an abort stay eight sequence numbers away from that difference.

**The client's later bytes** matched in the same way, also in earlier versions: the server read them as a new connection, and the session got no reset. From a second after the guest's FIN, one segment now spans all matching sequence numbers, and repeats up to 15 acknowledged bytes if necessary. A socket trims those, and a listener sends a RST.

**Rejected.** An older acknowledgment number would move that RST out of sequence. A probe before each such write costs a round trip.

**Still open.** A bare FIN or the ACK of a resume can open a socket, and after that ACK it can read later bytes. Old bytes before the FIN were tried, but gVisor then ignores the FIN.

**Tests.** `tcp.TestProbesForAClosedSocketMatchNoCookie`, `tcp.TestLateDataMatchesNoCookie` and `tcp.TestHalfClosedGuestReadsLateDataOnce`.
