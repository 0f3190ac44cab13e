# A failover fails after an agent's restart or a QEMU or libvirt migration

**Found by** the review of the documented limits.

**Symptom.** `gateway_lost` with "no record of the session" if the event came between the crash and the failover. "Lacks bytes" if it came earlier and the client was not reading, also after a handoff of over 4 MiB.

**Cause.** Replay records existed only in the attachment's memory and in the API's handoff.

**Fix.** The final records of an attachment go to the guest's next one: [final-replay-records.md](../final-replay-records.md). That page also has what remains, a killed agent.

**Tests.** `TestRecordsOutlastTheGuestsAttachment` and `TestRecordsOfAnOldDiskAreRefused` in `test/failover`, `TestFailoverThroughQEMUMigrations` and `TestFailoverThroughALibvirtMigration` in `test/qemu`, and the unit tests of `conntrack`, `statefile` and `host`. `TestFailovers` now carries records late and in part.
