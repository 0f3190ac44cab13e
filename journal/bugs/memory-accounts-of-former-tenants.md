# A gateway keeps 100 bytes for each tenant name that it has served

**Found by** reading, after the soak. **Cause.** No memory account was ever removed, because nothing counts an account's sessions.

**Fix.** After each 1,024 new names, the table keeps only weak pointers, and drops those that the garbage collector has cleared. A cleanup function for each account was built first. It would keep the limits reachable, and through them an ended incarnation with any account that it still refers to.

**Test.** `session.TestAccountsWithoutSessionsAreForgotten`.
