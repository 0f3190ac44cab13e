# A paused start keeps the ID of a crashed run

**Found by** the independent test of the operator's tools.

**Symptom.** A domain was defined from its live XML, its host crashed, and it started with `--paused`. The old sessions reached the new guest, which reset them.

**Cause.** `ownsOffer` recognizes a start by libvirt's reason for the state. "paused (user)" is also that of a suspended guest that has migrated away and back while no agent replaced its offer, and whose sessions must continue.

**Fix.** The event of a start says whether it is a boot. The agent ignores another process's offer in the process that this event names. `TestPausedStartAfterCrash` in `test/qemu` tests it.

**What remains.** A start whose event the agent misses, or that it reads before the event. libvirt then shows no difference to that migration: the statistics of a completed job end with the daemon, and a monitor command taints the domain. Removing the offer from the persistent definition would help, but the agent changes no definition. `hosts/paused_start_keeps_id.py` in `test/knownbugs` shows it.
