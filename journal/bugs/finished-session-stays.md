# A finished session stayed at its gateway for 12 hours

**Found by** the independent tests of the clients, of mobility and of recorded histories.

**Symptom.** A stopped client had a session's result in its socket, and continued after a drain or with a new address. It reported success. The gateway kept the session as `closing`, wrote no `session_close`, and counted it toward the tenant's limit.

**Cause.** The client confirmed a result with one End frame, on a connection that no longer worked.

**Fix.** The gateway acknowledges End, and the client [repeats it](../end-confirmation.md) until then. `Client.Close` waits for that, and `connect` now calls it.

**Limit.** A client or a gateway of 0.2.0 behaves as before.

**Tests.** `client.TestEndIsRepeatedUntilItsAck`, `client.TestEndFollowsTheRedirectBehindAResult`, `client.TestCloseOfTheClientWaitsForTheAckOfEnd` and `mobility.TestStoppedClientConfirmsItsResultAtTheSuccessor`. The last one also requires that the successor keeps the session while the client is stopped.
