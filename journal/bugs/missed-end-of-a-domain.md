# A domain's end was missed right after its start, or during a migration

**Found by** the independent test of hosts.

**Symptom.** A domain that was destroyed before the directory had answered its report stayed `running` for good. One that ended during a migration stayed `paused` on the destination for over a minute, and its sessions hung.

**Cause.** The answer, which has the run's ID, was dropped once the process had changed. In a migration, the source cannot tell whether a copy of the guest runs on the destination, so it waited until its forwarding expired.

**Fix.** The agent repeats the report of such a run until it has an answer, and then stops that ID. A destination whose process exits before its guest has run tells the source, which then stops the VM at once.

**What remains.** The unanswered report is only in memory, so an agent that restarts meanwhile still misses that end. A domain that arrives and ends while its destination's agent is down is not noticed either. Stopping it from the source after 5 minutes would end the run of every domain whose destination's agent is down for that long, and the destination has no proof that the VM was its own.

**Cost.** A short run whose report had not reached the directory now gets an ID before it is stopped.

**Tests.** `TestLibvirtInterruptions/stop` in `test/qemu`.
