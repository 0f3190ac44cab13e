# A deleted session of a paused VM can fail over

**Found by** reading [the retention of revocations](../revocation-predicates.md). It is not fixed.

**Symptom.** A session is revoked while its VM is paused. Its gateway crashes over a minute later, before it could reset the guest, and another gateway admits a modified client's failover.

**Cause.** Gateways forget a revocation a minute after its delivery, and the guest's socket can last for the host timeout.

**Attempt.** b6fb5a7c keeps revocations for seven minutes, and the test's failover is refused. The next commit reverts it. A gateway visits every revocation four times a second, under the mutex of all admissions. With 1,000 deletions a second, which ten tenants may make, three passes on busy cores took 8 to 10 ms before, and 45 to 51 ms with the change. It also leaves the bug for a longer `host-timeout`, and for a gateway that starts after the store has dropped the record. A whole fix needs the holder to report when the guest is reset.

**Test.** `gateway.TestKnownBugSuccessorForgetsADeletionBeforeTheGuestIsReset` shows the admission. No run with a modified client was made.
