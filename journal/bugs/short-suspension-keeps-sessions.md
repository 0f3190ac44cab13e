# `--suspend` followed by `--resume` left the sessions open

**Found by** the independent test of access control.

**Symptom.** 52 of 54 sessions carried data 6 s after both commands had succeeded.

**Cause.** The gateway sampled the tenant's present state every 250 ms, and a suspension that had ended left no trace.

**Fix.** A suspension also stores a revocation of all of the tenant's earlier sessions ([revocation-predicates.md](../revocation-predicates.md)).

**Test.** `policy.TestShortSuspensionEndsSessions`, `gateway.TestEndedSuspensionRefusesNoLaterSession`.
