# Behind a proxy that passes only TLS, a session never reattaches

**Found by** the independent test of the clients, with squid, which peeks at the ClientHello and refuses other protocols. 0.2.0 has the bug too.

**Cause.** A reattachment started only after the gateway's answer to a poll, and a poll over TCP is not TLS.

**Fix.** If a proxy opens a poll's tunnel and ends it within 4 s without an answer, that starts the reattachment as an answer would, unless a witness expects or has the gateway's verdict. With squid, a session continued 0.1 s after a reset and 0.2 s after a new address.

**Cost.** Such a poll does not show that the gateway runs. Each silent session can so try one handshake for each poll, which is one in 8 s, or in 2 s after a reset.

**Left.** A search is not TLS either, so such a client does not find a session that has moved from a gateway which has since exited.

**Test.** `client.TestSessionReattachesBehindAProxyThatPassesOnlyTLS`.
