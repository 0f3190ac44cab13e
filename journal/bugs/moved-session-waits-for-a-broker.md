# A client that has slept for over 70 s cannot continue its moved session while the control plane is down

**Found by** the independent test of the data path, as a regression of [the check for removed gateways](removed-gateway-takes-a-failover.md).

**Cause.** That check needed a broker's answer before the client sent anything to a gateway that a search had found.

**Fix.** A reattachment sends only its Attach frame until the gateway has proved that it knows the session's public key. So the client now asks a broker for 0.3 s and three round trips, and then relies on that proof. Four further changes keep a removed gateway out:

- Each session has its own key. With one for each `Client`, the gateway of any other session could give the proof.
- A gateway that the session has left, or that has seen its failover ticket, knows the key and still needs the broker's answer. So does any gateway after an announced removal, and any failover.
- A Redirect frame before the proof is ignored. It would name a holder, which is not checked, and which then gets the failover ticket after a Denied frame. So is a FailoverTicket frame, which would void the session's failover.
- The session's fallback ticket is dropped. The gateway could send `gateway_lost`, and take the reconnect, which needs no broker.

The independent test of this fix found that a session with failover still waited for up to 34 s. Each due attempt went to its failover, which failed for lack of a broker. A failover now starts no connection from a gateway's report of the session until a search denies it (`TestFailoverMakesWayForAFoundSession`).

A search that has found the session also holds back a failover, which would need the broker. At first that lasted until every gateway had denied the session. The independent test of that change found sessions that hung, because the gateway with the session had died and another was unreachable. It now ends with the first round that does not find the session (`TestFailoverResumesOnceASearchNoLongerFindsTheSession`).

**Cost.** A key generation for each session, and 64 bytes.

**Left.** A gateway that got the session during the gap, and was removed in the same gap, is trusted if its attacker also blocks the brokers. For the client that is the same as the promised case. A removed gateway on the client's path can also end the session with a Reset frame. A session that returns to a former gateway during the gap still waits for a broker. A new key at each reattachment would end that, but needs a field in the Attach frame and the transfer.

**Tests.** `client.TestMovedSessionContinuesAfterAGapWithoutABroker` fails without the fix. `TestFormerHolderNeedsABrokerAfterAGap`, `TestGatewayThatMayBeRemovedCannotRedirect` and `TestEachSessionHasItsOwnAttachKey` guard the first three rules.
