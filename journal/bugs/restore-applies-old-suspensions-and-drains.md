# A restore or an old disk ends sessions by a suspension or drain that was undone since

**Found by** the independent test of the operator's tools, in three forms:

- A tenant was suspended in the backup and resumed later. The restore reset 6 of its 6 sessions.
- An old disk had the expired deadline of a gateway that had since been removed and enrolled again. The new gateway reset its sessions.
- A drain in the backup cut the client timeout from 12 h to 10 min, which ended the session of a laptop that had slept for 640 s.

**Cause.** The fence stopped admissions, but the feed still carried the old records that end sessions. `RecordRestore` removed only deadlines, and an old disk did not even get that.

**Fix.** One rule in `State.ApplyFence`: a fenced store ends no session by a decision from before the fence.

- The feed has no suspension while the store is fenced. Nothing is admitted then, and a new suspension ends sessions by its `SessionRevocation`.
- An earlier drain has `is_unconfirmed`. A gateway takes from it neither a deadline nor the short client timeout, and keeps those that it already had.
- The confirmation sends both kinds of record again.

A single flag for the whole feed was not built: the operator's own drains during the fence must keep their effect, and a snapshot has no order in which the flag precedes the records.

A restored `SessionRevocation` selects no later ticket, since tickets have the revocation clock. But a gateway authorizes published sessions itself, with the latest revocation that it has. One that started after the record's expiry had none, so the restored record would have ended its sessions. This was read, not run. The feed now has the clock too. A gateway takes it only at the end of a batch, so no session is admitted between the clock and its revocation.

**Cost.** A gateway of 0.2.0 ignores `is_unconfirmed`, and gets a suspension that is ordered during the fence only at the confirmation. The command names that gateway.

**Tests.** `TestFencedFeedHasNoEarlierSuspensionOrConfirmedDrain`, `TestUnconfirmedDrainAddsNoDeadlineAndNoShortTimeout`, `TestRestoredSuspensionEndsNoSessionOfALaterGateway`.
