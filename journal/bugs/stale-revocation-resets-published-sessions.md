# An old suspension resets published sessions at an upgrade of the control nodes, or at a second restore

**Found by** the independent test of the revocations, in two forms. A tenant had been suspended and resumed, and the stored revocation had not expired.

- The control nodes were rolled back to 0.2.0, which never removes that record. A gateway process started. The next upgrade reset 5 of its 5 published sessions.
- A backup from before the suspension was restored, and a gateway process started. The restore of a later backup reset its published session.

**Cause.** A gateway gave a published session only the time of the last revocation in its feed. A feed of 0.2.0 has none, and an earlier backup has an earlier one. A ticket was not affected, since its clock is at least the start of the store's term.

**Fix.** The gateway takes the start of the term too, from the history mark, which 0.2.0 also sends. Each rollback and each restore begins a term. The gateway's wall clock was rejected: if it is ahead, a short suspension misses the session.

**Remains.** While control nodes of both versions run, a gateway that starts after a suspension and follows one of 0.2.0 lacks that revocation. If it changes to a newer one before the record expires, it resets the published sessions that it has admitted in that term. This was read, not run.

**Test.** `feed.TestRevocationClockIncludesTheStartOfTheTerm`.
