# A gateway repeated a public port's quarantine

**Found by** a review of [the fix for restored ports](restore-reassigns-public-port.md), whose regression it was.

**Symptom.** A gateway that had no stream when a quarantine ended reported the port's last use, and the quarantine started again. If `--public-quarantine` had been raised meanwhile, the port's new service was unpublished.

**Cause.** The store kept no trace of an ended quarantine, so it looked like a lost one. A publication derived its `previous_use_unix_ms` from the present setting.

**Fix.** One record holds the latest time of use among the quarantines that have ended. A use up to that time is not lost, and a new publication's `previous_use_unix_ms` is at least that time. A rollback takes the record back too.

**Cost.** Such a gateway keeps the port in its reports until the port is used again. A quarantine that an older control node ends leaves no trace.

**Test.** `TestGatewayThatMissedTheEndOfAQuarantineDoesNotRepeatIt`.
