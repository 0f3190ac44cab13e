# A revocation reported success while a gateway kept the sessions

**Found by** the independent test of access control, and the review of the known issues.

**Symptom.** `token delete` and `user revoke` gave no warning about a gateway of 19bcf43, or about one that had been cut off for under 3 s. `tenant delete` and `logout` gave none at all. With one control node cut off from its peers, the last session ended after up to 5.6 s.

**Cause.** A gateway counted as done if its last report was recent. A report says nothing about a later change, or about whether the gateway knows the record. Only the feed carried the revocation, and a gateway leaves a silent feed after 4 s.

**Fix.** After the commit, the control node calls every gateway with the revocation, and the response names each one that has not confirmed it ([revocation-predicates.md](../revocation-predicates.md)).

**Cost.** The command takes 5 s while a gateway is silent. A gateway of 0.2.0 is always named, although it ends a deleted token's sessions.

**Test.** `policy.TestTokenDeletionNamesAGatewayThatHasJustBeenCutOff`, `policy.TestRevocationsNameAGatewayOfTheLastRelease`.
