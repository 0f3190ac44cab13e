# Heartbeat datagrams hide a connection that carries nothing

**Found by** the independent tests of mobility and of the core.

**Symptoms.** After a NAT had dropped an idle session's TCP mapping, the guest's output waited for 27 s. After an outage of only the client's uplink, an idle session's input waited for up to 3.5 s.

**Cause.** The datagrams kept arriving. The gateway counted a subscribed client's silence from 30 s after its last segment, also while the kernel retransmitted. The client did end its subscription after two timeouts of its own kernel, but counted its 2.5 s of silence from that datagram.

**Fix.** Each end acts on its own kernel's two timeouts. The gateway cancels the subscription, and the client takes the session for silent at once. In one run each, the output then took 3.1 s, and the longest of 50 stalls after an outage 1.5 s.

**Left.** Both ends notice only at a datagram, which comes every 3 s. By arithmetic, the output can take 6 s.

**Tests.** `failures.TestSubscribedSessionGetsOutputAfterItsMappingIsDropped` and `TestSubscribedSessionContinuesSoonAfterAnOutageOfItsUplink`.
