# A restore gave a public port to its former tenant

**Found by** the independent tests of the store and of access control, and by a review of the docs' history.

**Symptoms.** A port had changed tenants since the backup. After the restore, the new tenant's clients reached the former tenant's VM. If the backup had the port in quarantine, the new tenant could not take it again. A port that was assigned and released since the backup lost its quarantine.

**Cause.** A gateway reported a port only if it served it and a snapshot lacked its number. The store ignored reports on ports that were not free.

**Fix.** The feed now carries quarantines too. When a stream ends, the gateway remembers each port's last service and the time of that use. A record of a later stream must account for it: a publication of the same service, a quarantine that began later, or a publication whose `previous_use_unix_ms` is later. Until then the gateway serves nothing on the port and reports it. The store unpublishes any other service there and starts the quarantine. This needs no sign of a restore, so it covers an old disk too.

**Rejected.** Reporting every change of owner: a gateway that was cut off for a whole quarantine would evict the rightful owner.

**Cost.** A restore no longer returns exactly to its backup for such a port; P2 ranks higher. The order of uses relies on the control nodes' clocks. A gateway's report can now unpublish a service, where it could only quarantine free ports.

**Left.** Gateways kept this only in memory, until [a later fix](port-uses-lost-with-gateways.md).

**Tests.** `TestRollbackGivesNoPublicPortToAnotherService`, `TestPortChangesTenantsBetweenStreamsOnlyAfterItsQuarantine`.
