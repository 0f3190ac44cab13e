# A handshake waited for gVisor's next SYN-ACK

**Found by** the independent test of fault histories. A cut of 8 s dropped only a host's packets to the gateways, and a session that had begun in it opened 6.6 s after its end.

**Cause.** gVisor answers a repeated SYN with a bare ACK, and repeats its SYN-ACK only at a timer that doubles. The gateway ignored that ACK.

**Fix.** If a handshake is over 1 s old at such an ACK, the gateway takes another initial sequence number. The first handshake is then reset like any older connection on those ports. Five sessions opened within 0.1 s of the cut's end, and of a migration (one run each).

**Rejected.** The ACK cannot complete the handshake, since it lacks the guest's MSS and window scale. With the same sequence number, a SYN-ACK that crosses the RST would open a session that the guest no longer has. The wait of 1 s leaves Linux's answer to [reordered SYNs](reordered-syns.md) without an effect.

**Test.** `tcp.TestHandshakeRestartsAfterALostSynAck`.
