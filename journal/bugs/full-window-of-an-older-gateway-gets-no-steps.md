# A session from a gateway of 0.2.0 can lose a closed server's reply while its reader is stopped

**Found by** the review of the [window steps](sleep-truncates-closed-reply.md).

**Cause.** The steps used the last 64 KiB of the 1 MiB limit. A gateway of 0.2.0 grows the window to the whole limit, so its successor had none to give, and Linux discarded the closed socket's bytes.

**Fix.** Steps may exceed that limit by another 64 KiB. Snapshots and failovers accept that size. The window that the guest sees stays within 1 MiB, since the client's first progress takes the steps back.

**Cost.** A gateway of 0.2.0 refuses a session that is above 1 MiB, so it stays where it is. For other sessions, the steps now last 58 h instead of 29.

**Test.** `TestFullWindowOfAnEarlierHolderStillGetsSteps`. It was not run against a gateway of 0.2.0.
