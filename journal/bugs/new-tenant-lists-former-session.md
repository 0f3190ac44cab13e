# A new tenant listed a session of the deleted tenant of that name

**Found by** the independent test of access control.

**Symptom.** The session's client was offline, and its token had been replaced with `--keep-sessions`. The new tenant's admin saw its user, VM and client address.

**Cause.** `tenant delete` revoked only the stored tokens. The gateway kept the failed session for its client's return, and listings select by the tenant's name.

**Fix.** The deletion stores a revocation of all of the tenant's earlier sessions ([revocation-predicates.md](../revocation-predicates.md)). A gateway removes such a session within 4 s.

**Test.** `directory.TestSuspensionAndDeletionRevokeTheTenantsEarlierSessions`, `gateway.TestRevocationsSelectTheSameSessionsInAnyOrder`.
