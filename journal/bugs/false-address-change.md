# A NAT with several addresses caused a false "address has changed"

**Found by** the review of the journal.

**Symptom.** By reading, and in a unit test: after an outage, a live session was reset if the queries got another address from the NAT, and the kernel's next retransmission was over 5 s away.

**Cause.** The timeouts from during the outage counted as evidence that the gateway was unreachable after it.

**Fix.** If only the NAT's address differs, two further timeouts must follow the change.

**Cost of the first fix.** Before Linux 6.15, a real change of the NAT's address after a long outage shows only at the next retransmission. Open sessions come before timely resets. On macOS and Windows, which the client reads no TCP state from, the address still decides alone.

**Second fix.** That cost broke the reset within 15 s. A gateway now reports the client's address over TCP too, and a client whose address seems to have changed asks over both transports. If all answers since the outage agree, three of them over TCP, the earlier timeouts count again. If they differ, a system without TCP state no longer resets. Gateways of earlier releases report nothing over TCP, which leaves the first fix's behavior. The independent test of the clients also found that an outage's window probes hid the retransmissions after it, so the two counts are now added.

**Left.** A NAT that moves every new socket but keeps old mappings looks like a change until the session's own socket sends. No unprivileged call that we know of makes a socket in backoff do that: its congestion window is full, and keepalives need an empty queue. Behind a NAT with an address for each socket, a real change looks like an outage of the session's path alone, which the session must survive.

**Test.** `client.TestAddressChangeNeedsUnansweredRetransmissions` and `failures.TestOnlyAChangedNATAddressResetsASession`. `client.TestChangedNATAddressResetsASessionInBackoff` has the released case without further retransmissions, and `client.TestKnownBugOlderGatewayDelaysTheResetForAChangedNATAddress` the same with an earlier gateway.
