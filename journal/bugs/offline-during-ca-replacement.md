# A client that was offline during a CA replacement accepted no verdict

**Found by** the independent test of upgrades.

**Symptom.** A session outlasted an outage during which the CA was replaced. When its gateway was lost later, it hung for 10 minutes.

**Cause.** The Witnesses frame carried the new CA only while two were trusted, and a returning client gets only the latest frame.

**Fix.** The frame carries the trusted CAs whenever they differ from those at the incarnation's start.

**Cost.** One certificate for each session of a gateway that has outlived a replacement.

**Second fix.** A client that is also offline at its gateway's loss gets no frame. If it cannot verify a verdict, it now asks a broker for the signed replacements, as `login` does, and follows them from its own CA. It sends no token, skips signers that it knows as removed, and uses the result for that verdict only. The tester's script went from no reset to 0.1 s.

**Left.** The broker answers only for a token that it knows, and with a quorum.

**Test.** `gateway.TestWitnessesNameAReplacedCA` and `client.TestVerdictOfAMissedCANeedsASignedReplacement`.
