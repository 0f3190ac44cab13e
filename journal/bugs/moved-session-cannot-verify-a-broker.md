# A moved session hangs after a replacement of the CA beside nodes of 0.2.0

Open. Found by the independent test of the store's proof of a CA replacement.

**How it shows.** A session of a current client is open during `ca add`, `ca activate` and `ca retire`, and any `node remove` follows. The session then moves while its client is offline. The client repeats `ask a broker whether the gateway has been removed: ... certificate signed by unknown authority`, and the session neither continued nor ended in 40 s. It hung in 4 of 4 runs with gateways of 0.2.0, in 2 of 2 with three such control nodes, and in 2 of 3 with two of three. It continued within 5 s of the gateways' upgrade in 5 of 5. No run hung without the replacement, without the removal, with a client of 0.2.0, or with only current nodes.

**Cause, from the code.** `fetchRevocations` verifies a broker only with the client's first CA or with a proof from the gateway's handshake. A gateway of 0.2.0 sends no such proof, and neither does a current one whose feed comes from a control node of 0.2.0. So the check for a removed gateway (e69d50f4) has introduced this bug.

**No fix was tried.** The brokers could also be verified as in `getRotationAuthorities`. That widens what a client trusts, and needs a test of its own against a removed gateway's key. The check stays, because without it a removed gateway's key can take a session. There is no expected failure, since the bug needs the programs of 0.2.0.
