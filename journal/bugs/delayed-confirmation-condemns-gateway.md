# A delayed confirmation caused a verdict on a healthy gateway

**Found by** the independent test of the fix in [late-confirmations.md](late-confirmations.md), which caused it.

**Symptom.** Two gateways were cut off from each other, two hosts lost one of them in turn, and some datagrams arrived 10 s late. That gateway got a verdict, although most hosts heard it at all times.

**Cause.** A confirmation counted if its round trip was below the observer's own silence, which has no bound in a lasting partition.

**Fix.** If any objection was valid at or after the query, the bound is 3 s again.

**Rejected.** Ordering each witness's answers. A host outside the sample is not asked again, and so sends no objection.

**Cost.** Hosts that answer 3 s late prevent the verdict on a gateway that some host still hears. An observer cannot tell their answers from those of hosts that have heard the gateway again for seconds. Confirmations that state the length of their silence could prove an earlier quorum. That was not built: it would end a living gateway on old evidence, and still miss the 5 s.

**Test.** `TestOutdatedConfirmationMakesNoVerdict` in `internal/cluster/liveness`.
