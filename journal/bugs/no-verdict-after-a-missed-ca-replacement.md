# A client that has missed a CA replacement accepts no verdict

**Found by** the independent test of the clients. The client was offline while the CA was replaced and its gateway was lost, and its token was deleted meanwhile. It was never reset.

**Cause.** The verdict had a signature under the new CA, and only a broker served the signed replacements, for a known token.

**Fix.** Gateways already send the replacements in the handshake of a reattachment. If the brokers fail, the client starts such a handshake with up to three witnesses, and ends it once it has them. They are verified by the CA that it knows, so the peer needs no trust. A gateway of 0.2.0 sends none.

**Test.** `controlplane.TestVerdictIsAcceptedAfterAMissedCAReplacementWithoutTheControlPlane`.
