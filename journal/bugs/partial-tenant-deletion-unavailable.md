# A partial tenant deletion answered `unavailable`

**Found by** the independent test of the store.

**Symptom.** The store lost its quorum during the deletion of a tenant with 5,000 tokens. The answer was `unavailable`, which states that nothing was written, but 1,023 tokens were gone.

**Cause.** `DeleteTenant` had its own loop of transactions, and returned a later one's error unchanged.

**Fix.** Every administrative write of several transactions uses `writeParts`, which answers `deadline_exceeded` once one has committed. It costs nothing.

**Test.** `TestPartialTenantDeletionIsNotUnavailable`.
