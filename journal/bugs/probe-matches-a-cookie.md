# A probe after a guest's FIN opened another socket

**Found by** the independent test of the stream fixes, with Linux 6.1 under QEMU.

**Symptoms.** A guest with SYN cookies echoed 10 bytes and closed, and its client stayed idle. The guest then accepted each session a second time.

**Cause.** That kernel checks a cookie only by the difference of a segment's acknowledgment and sequence numbers. Once the socket is gone, any segment matches for two minutes after the handshake if both directions have carried about the same number of bytes.

**Fix.** Probes after a guest's FIN and the tickles after an abort stay eight sequence numbers away from that difference.

**The client's later bytes** matched in the same way, also in earlier versions: the server read them as a new connection, and the session got no reset. From a second after the guest's FIN, one segment now spans all matching sequence numbers, and repeats up to 15 acknowledged bytes if necessary. A socket trims those, and a listener sends a RST.

**Rejected.** An older acknowledgment number would move that RST out of sequence. A probe before each such write costs a round trip.

**A bare FIN and a repeated ACK** still matched, and only have their effect with the true sequence number: gVisor ignores a FIN that follows only old bytes. They now go out with a lowered number first. A socket answers that, and the true segment follows once for each answer. Linux takes the first FIN as it is. The same holds for the ACKs of TIME-WAIT, where the guest keeps no state at all. With Linux 6.1 under QEMU, the late FIN no longer opened a connection.

It costs one round trip, only if the numbers match. `tcp.TestActiveCloseWithEarlyFin` now expects that exchange for a repeated FIN. A socket that ends within that round trip, or within a second of its FIN because the guest's TIME-WAIT table is full, can still be opened again.

**Tests.** `tcp.TestProbesForAClosedSocketMatchNoCookie`, `tcp.TestLateDataMatchesNoCookie`, the other tests of its file, and `tcp.TestHalfClosedGuestReadsLateDataOnce`.
