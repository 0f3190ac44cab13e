# A deleted token still wrote

**Found by** the independent tests of the store and of access control.

**Symptom.** A client sent a request's headers, waited for its token's deletion, and then sent the body. The request succeeded. It could create a permanent admin token, even in a later tenant of the same name.

**Cause.** The token was checked once, when the headers arrived. A body may take up to 30 minutes.

**Fix.** The token is checked again after the body, behind a quorum round, and inside every write's transaction. All writes use `writeChange`, and catalog transactions are serializable, so none commits after its token's deletion. Reads, `Backup` and `DeleteSession` get the second check.

**Cost.** No further quorum round: the first check now only protects memory, so it needs a round only before a refusal.

**Test.** `TestTokenDeletionRefusesRequestsInTransit`, for nine procedures.
