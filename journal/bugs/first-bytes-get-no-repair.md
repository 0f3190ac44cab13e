# A guest's first bytes get no timer repair

**Found by** the independent test of the core. 4926c63 has it too.

**Symptom.** Five sessions had carried no byte. The guest wrote 100 bytes on each in a cut of 14 s, its agent restarted and so lost its copies, and the VM migrated. The bytes arrived 12.3 s after the resume, at the guest's own retransmission. None was lost.

**Cause.** `beginRestart` does nothing until the guest has sent a segment after its SYN-ACK, which an idle guest first does for the keepalive probe after a minute. Until then the gateway cannot tell an idle socket from a listener that has dropped the handshake's ACK ([silent-guests.md](../silent-guests.md)).

**Options.** These were reasoned about, and not built:

- Probe anyway. A listener with SYN cookies answers with a RST in sequence, or accepts a shifted stream. That trades a stall for lost sessions or wrong bytes.
- Send the ICMP errors without a probe, since SND.UNA is known. Each young idle session would get them at each resume, although nothing was lost, and they fail a socket with `IP_RECVERR`.
- Begin the repair when the guest's first segment shows a gap. That helps only if the client also writes, and the reported case has no such segment.
- Probe eight sequence numbers back with an old acknowledgment number, so that a listener's RST is out of sequence. This is the most promising one. It needs tests against request sockets, netfilter and gVisor, and the agent must not record that RST as an abort.

**Narrowed since.** Each handshake now ends with [a probe](../syn-cookies.md), and a D-SACK block in the answer shows the socket. Only a guest without such blocks was left.

**Fix.** The objection to the first option had lapsed: no probe matches a cookie any more, and any answer shows at least a request socket. So a repair begins from that answer on. An answer without data ends it, and the handshake's ACK follows. If the outage has lost the first answer too, a gap in the guest's first segment begins the repair.

**Test.** `tcp.TestLostFirstBytesContinueAfterAnOutage` stalled for 5.8 s before, and `tcp.TestUnconfirmedIdleGuestGetsItsAckAgainAfterAPause` has the idle guest.
