# Failover delays a moved session by 3 to 5 s if the former gateways' machines are gone

**Found by** the independent test of the clients. 0.2.0 has it too. **Open.**

**Symptom.** The gateways were replaced by new machines while the client was offline. A session with failover continued 3.9 to 5.9 s after the return, and one without after 0.4 to 1.2 s.

**Cause.** A failover also starts for a retired holder. It first dials that holder's witnesses, and suppresses the search until the dial has timed out.

**Why it is open.** Two fixes were considered, and neither was built:

- Search instead of dialing the witnesses, if the holder has retired. A client behind a proxy that passes only TLS cannot search, and would lose its only way to another gateway.
- Search beside the dial, and cancel the dial once the search has found the session. If the witness is alive, which is the usual case, both take about as long. The cancellation would then often discard a handshake that is almost complete.

**Test.** `client.TestKnownBugFailoverDelaysTheSearchAfterARetirement`.
