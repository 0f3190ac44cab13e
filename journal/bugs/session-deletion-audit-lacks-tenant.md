# The audit record of an operator's `session delete` names no tenant

**Found by** a review of the audit records. **Cause.** The record is written with the revocation, before any gateway is asked, and an operator's request needs no tenant.

**Fix.** The control node first asks the gateways for the session. It waits 1 s at most, since the deletion matters more than that field. A second record after the deletion was rejected, because a crash could lose it.

**Test.** `control.TestOperatorsDeletionIsAuditedWithItsTenant`.
