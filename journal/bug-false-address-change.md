# A NAT with several addresses caused a false "address has changed"

**Found by** the review of the journal.

**Symptom.** By reading, and in a unit test: after an outage, a live session was reset if the queries got another address from the NAT, and the kernel's next retransmission was over 5 s away.

**Cause.** The timeouts from during the outage counted as evidence that the gateway was unreachable after it.

**Fix.** If only the NAT's address differs, two further timeouts must follow the change.

**Cost.** Before Linux 6.15, a real change of the NAT's address after a long outage shows only at the next retransmission. Open sessions come before timely resets. On macOS and Windows, which the client reads no TCP state from, the address still decides alone.

**Test.** `client.TestAddressChangeNeedsUnansweredRetransmissions`.
