# A domain that was restored paused was never attached

**Found by** the independent test of hosts.

**Symptom.** After `suspend`, `managedsave` and `start`, the VM was listed as `stopped` and its host as safe to reboot. After a migration it was unreachable.

**Cause.** Only the reason "user" counted as a pause in which the guest stays. libvirt gives a restored guest the reason "migrating".

**Fix.** The reasons "from snapshot", "I/O error", "watchdog" and "crashed", and a guest's own suspend to RAM, count too. "Migrating" cannot simply join them: the source of a failed migration has it while the guest runs elsewhere. It means a restore if the domain has no job, no guest has settled in this process, and the offer is missing or from an earlier process on this host. The follower's file keeps that result until the guest runs. With another host's offer, the agent asks the directory whether that run has ended.

libvirt's "restored" event was not used, since the agent may be down at that time.

**Cost.** One more call to libvirt for each read of an incoming domain, which libvirt refuses and logs. The follower's file has the new field `restored_paused`.

**Test.** `TestLibvirtRuns/guest_restored_paused` in `test/qemu`.
