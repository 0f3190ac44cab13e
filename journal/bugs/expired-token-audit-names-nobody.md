# The audit record of a request with an expired token named nobody

**Found by** the independent test of tenants and access.

**Symptom.** The record of the ticket request had `tenant="" user="" token=""`, although the store had the token. An operator's `DeleteToken` logged an empty tenant, and `DeleteVMs` logged none.

**Cause.** The broker took the names from the authenticated caller, which a refusal lacks. The deletions took the tenant from the caller, and an operator has none.

**Fix.** After a refusal the broker looks the token up for the record alone. `Authenticate` still returns no caller with an error, so no other code can use an expired one. The two deletions log the tenant of their object.

**Left.** An operator's `DeleteSession` without a tenant logs an empty one, since the record is saved before any gateway is asked. The session's close record has the tenant.

**Tests.** `TestAuditRecordNamesAnExpiredToken`, `TestOperatorsDeletionIsAuditedWithItsTenant`.
