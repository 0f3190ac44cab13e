# A restored store refused the placements of a replaced signer

**Found by** the independent test of upgrades.

**Symptom.** After a CA replacement or a control node's removal, a restored store never took back a VM that had moved since the backup.

**Cause.** The host's proof is a placement that a control node signs. The host repeated its report after its own renewal, but its chain dropped the new placement as equal to the old one. Nothing repeated the report after a control node's renewal or removal.

**Fix.** A later placement with another certificate replaces its equal. A host repeats its reports when the feed shows that a control node's certificate is replaced or revoked.

**Cost.** One report of every VM at each of those events.

**Limits.** Gateways keep the placement that they have. An agent that restarts while the store is down gets its proof from them, so after such a replacement its moved VMs need `ovgate vm place`.

**Tests.** `TestRestoreTakesBackAMovedVMAfterItsPlacementsSignerWasRemoved`, `TestLaterPlacementWithAnotherCertificateReplacesItsEqual`.
