# A client that was offline during a CA replacement accepted no verdict

**Found by** the independent test of upgrades.

**Symptom.** A session outlasted an outage during which the CA was replaced. When its gateway was lost later, it hung for 10 minutes.

**Cause.** The Witnesses frame carried the new CA only while two were trusted, and a returning client gets only the latest frame.

**Fix.** The frame carries the trusted CAs whenever they differ from those at the incarnation's start.

**Cost.** One certificate for each session of a gateway that has outlived a replacement. A client that is offline during both the replacement and its gateway's loss still cannot verify the verdict.

**Test.** `gateway.TestWitnessesNameAReplacedCA`.
