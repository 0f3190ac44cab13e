# A session that opens as a pause begins cannot fail over until the resume

**Found by** the soak test: 2 of 2,083 sessions with failover. It is open.

**Cause.** The client's dial returns at the guest's SYN-ACK. The ticket needs the guest's answer to the next probe, and the agent's record a granted claim. A pause postpones both. A client that goes offline at that moment lacks the ticket too.

**Considered.** Opening the session at the probe's answer gives the client its ticket, but a pause can still precede the claim, so the gap only moves. Opening it at the grant closes the gap. The gateway would then have to hold a greeting, a FIN or a RST of the guest for a session that is not open, and a dial would wait behind a full accept queue. That was not built.

**Test.** `loop.TestKnownBugSessionThatOpensAsAPauseBeginsCannotFailOver`.
