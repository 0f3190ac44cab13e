# A removed gateway registered again

**Found by** the independent test of upgrades and certificates.

**Symptom.** After `node remove`, the gateway leased a new address at a control node that had been cut off for 2 s. It stayed listed, and blocked every `wait-reboot-safe`.

**Cause.** The certificate was checked before the handler, against the revocations in memory. The transaction committed after the removal and did not check again.

**Fix.** Every write of a node, and a control node's own registration, checks the stored revocation inside its transaction. Reports compare only the keys that they write, so `AuthenticateNode` adds the revocation's key to their conditions. `LookupLocations` checks again after its quorum round.

**Cost.** One comparison for each reporting node in a transaction.

**Tests.** `TestNodeRemovalRefusesRequestsInTransit`, `TestReportDoesNotCommitAfterAConcurrentRemoval`.
