# A post-copy migration stalled until its end if the source had not replaced the offer

**Found by** the independent test of hosts.

**Symptom.** A domain arrived while its host's agent was down. That agent returned during the next migration, which switched to post-copy. The sessions stalled for 7 s after the guest ran on the destination.

**Cause.** Both hosts used one offer, and the destination applies the spare grant only after post-copy has ended.

**Fix.** The source answers the destination's [request for a grant](void-grant-strands-guest.md) from the event that starts post-copy. The grant came 0.3 and 0.4 s after the guest's first frame in two runs.

**Failed attempt.** Reading the domain's state alone changed nothing: its goroutine was waiting in a write of the offer, behind the migration's job.

**Cost.** None.

**Test.** `TestSourceOfAPostCopyMigrationGrantsTheVM` in `internal/host/placement` covers the grant. No Go test runs post-copy.
