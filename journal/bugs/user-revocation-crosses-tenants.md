# A tenant's `user revoke` ended an operator's sessions in other tenants

**Found by** the independent test of access control.

**Symptom.** An operator with the user name `alice` had replaced its token with `--keep-sessions`. One tenant's admin revoked its own `alice`, and the operator's session in another tenant was reset.

**Cause.** The command listed the tenant's sessions of that name, and revoked each token that the store lacked. A token's revocation applies in every tenant.

**Fix.** The listing is gone. The revocation names the tenant and the user, and an operator's ticket names no user of a tenant ([revocation-predicates.md](../revocation-predicates.md)).

**Test.** `policy.TestUserRevocationSelectsMovedSessionsWithoutTokens`, `directory.TestUserRevocationNeedsNoStoredToken`, `gateway.TestRevocationsSelectTheSameSessionsInAnyOrder`.
