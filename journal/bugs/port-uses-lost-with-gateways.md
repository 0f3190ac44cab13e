# A public port lost its quarantine if no gateway process outlived a restore

**Found by** the independent test of the store, as the rest of [an earlier fix](restore-reassigns-public-port.md).

**Symptom.** After a restore and a restart of all gateways, a port that had been published since the backup reached another tenant's VM.

**Cause.** Only the gateways' memory had that use.

**Fix.** A gateway saves the uses in `public-ports.json` beside its credentials, after each change and every 30 s. Its next incarnation treats them like those of an earlier stream. The feed states up to which time quarantines have ended, so the file does not collect those whose end the node missed.

**Rejected.** A quarantine of every free port after a restore stops publishing for a week, also for the services that the restore lost. It misses an old disk, and a port that the backup gives to its former tenant.

**Cost.** One synced file in the background, and one more kind of feed record.

**After a rollback of the version.** By reading, the independent test of the operator's tools found that an old file would unpublish a service that the released version had published after the port's quarantine. Such a service now stays if the use is older than the quarantine (`TestExpiredUseUnpublishesNoServiceOfAnOlderVersion`). The independent test of the control plane showed that a second gateway's later use still unpublished it, so the first report now covers every use that is that old (`TestExpiredUsesOfTwoGatewaysUnpublishNoServiceOfAnOlderVersion`).

**Left.** If no gateway's file survives, nothing distinguishes the restored store from one that lost nothing. A gateway on a new machine serves what the store has until another reports. It cannot wait for that report, since the other gateways may be gone for good. Ports that are reserved for the time after a restore would not help, because a tenant may name any port. An unnamed one is chosen at random.

**Tests.** `TestPortQuarantineOutlastsARollbackAndEveryGatewayProcess`, `TestUseIsSavedUntilItsQuarantineHasEnded`.
