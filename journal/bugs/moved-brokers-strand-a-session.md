# Once the brokers have moved, an open session cannot follow its transfer or fail over

**Found by** the independent test of the operator's procedures, as a regression of [the check for removed gateways](removed-gateway-takes-a-failover.md).

**Cause.** That check asked only the brokers of the `Client`'s configuration, which is read once.

**Fix.** It also asks the control nodes among the gateway's witnesses. Their certificates are verified like any broker's, and the request has no token. A moved session mostly [needs no answer](moved-session-waits-for-a-broker.md).

**Left.** A failover still has no broker if the client was offline both while the brokers moved and for over 70 s before the crash.

**Test.** `client.TestFailoverAsksABrokerThatHasMoved`.
