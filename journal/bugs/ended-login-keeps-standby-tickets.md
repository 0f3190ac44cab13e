# A login that a renewal had ended still opened sessions

**Found by** the independent test of access control.

**Symptom.** A user had left every group, and brokers refused the login. 20 s later its `forward` opened two sessions with standby tickets.

**Cause.** The renewal shortened the expiry in place, and the token's access record covers only its name.

**Fix.** Such a renewal marks the login, and a marked login has no access record. A later renewal with a role removes the mark.

**Test.** `directory.TestRenewalWithoutARoleWithdrawsTheAccessRecord`.
