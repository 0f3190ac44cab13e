# After a restore, the sessions of a tenant that is created again are neither counted nor limited

**Found by** the independent test of the operator's tools. Usage had 0 of a session's 39 MB, and `--max-mbit 1` left it at 15.6 Mbit/s.

**Cause.** A gateway took each new tenant ID for a deletion, and replaced the account. The open sessions kept the old one, which no collection reads twice.

**Fix.** If the name has sessions and the gateway knows of no deletion, only the counts so far go to the old ID, and the account passes to the new one. A gateway that was cut off sees a deletion only as the revocation of the tenant's sessions, so a snapshot now starts with the revocations. Otherwise the successor would pay for the deleted tenant's last seconds, which it still can with a control node of 0.2.0.

The independent test of this fix found two faults. A restore can also revive an *earlier* tenant of that name, which was then billed for the later one's sessions. A tenant now has its time of creation, and only a later one takes the account. Otherwise the sessions count for their own ID until they end. And a past suspension looked like a deletion, so the revocation must now still select a session.

**Tests.** `gateway.TestOnlyTheSessionsOfALostTenantPassToItsSuccessor` and `feed.TestSnapshotStartsWithTheSessionRevocations`.
