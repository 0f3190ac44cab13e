# A member could keep its admin from deleting tokens

**Found by** the independent test of access control.

**Symptom.** While a member sent over 1,000 requests a second, 17 to 20 of the admin's 20 `token delete` commands failed with `resource_exhausted`.

**Cause.** The budgets of unfinished requests were by role, but the request rate was by tenant.

**Fix.** Both use the same key.

**Cost.** A tenant can make twice as many reads. Its rate of writes is unchanged, since members make none.

**Test.** `TestMembersDoNotUseTheAdminsRequestRate`.
