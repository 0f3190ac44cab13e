# A failed dial left the guest a silent connection for 12 hours

**Found by** the independent tests of the clients and of recorded histories.

**Symptom.** A client got a new address, or lost its network, while a dial waited for a paused VM. The session opened without a client, and stayed `client_detached`. A server that takes one connection at a time never answered again. One outage of 8 s under load left 14 such sessions.

**Cause.** The client repeated its End frame only for a session whose Opened frame it had read.

**Fix.** It [repeats End](../end-confirmation.md) for every presented ticket without a result, and the gateway ends a session whose client attaches before Opened. Three related gaps were closed:

- A session that the client ended at its own timeout was never reported to a gateway with a longer one.
- The repeats stopped after 10 minutes, although the gateway waits for 12 hours.
- An Attached frame counted as the confirmation of End, which travels in a later packet.

**Limit.** A client that exits while it is offline still cannot tell the gateway.

**Tests.** `client.TestEndOfAFailedDialIsRepeated`, `client.TestEndFollowsTheClientsOwnTimeout`, `client.TestEndIsRepeatedUntilItsAck` and `mobility.TestAbandonedDialEndsAtTheGateway`.
