# A paused start keeps the ID of a crashed run

**Found by** the independent test of the operator's tools.

**Symptom.** A domain was defined from its live XML, its host crashed, and it started with `--paused`. The old sessions reached the new guest, which reset them.

**Cause.** `ownsOffer` recognizes a start by libvirt's reason for the state. "paused (user)" is also that of a suspended guest that has migrated away and back while no agent replaced its offer, and whose sessions must continue.

**Open.** No fix has been attempted. `hosts/paused_start_keeps_id.py` in `test/knownbugs` shows it.
