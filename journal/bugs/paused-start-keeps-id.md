# A paused start keeps the ID of a crashed run

**Found by** the independent test of the operator's tools.

**Symptom.** A domain was defined from its live XML, its host crashed, and it started with `--paused`. The old sessions reached the new guest, which reset them.

**Cause.** `ownsOffer` recognizes a start by libvirt's reason for the state. "paused (user)" is also that of a suspended guest that has migrated away and back while no agent replaced its offer, and whose sessions must continue.

**First fix.** The event of a start says whether it is a boot. That left every start whose event the agent missed, and libvirt's API shows no difference afterwards.

**Fix.** QEMU's command line does: libvirt passes `-incoming` to every process that receives a guest. The agent ignores another process's offer in a process without it, and no longer needs the event.

**Cost.** One read of `/proc/PID/cmdline` for each read of a domain.

**Test.** `TestPausedStartAfterCrash` in `test/qemu`.
