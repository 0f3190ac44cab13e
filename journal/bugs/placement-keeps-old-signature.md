# A restored store refused the placements of a replaced signer

**Found by** the independent test of upgrades.

**Symptom.** After a CA replacement or a control node's removal, a restored store never took back a VM that had moved since the backup.

**Cause.** The host's proof is a placement that a control node signs. The host repeated its report after its own renewal, but its chain dropped the new placement as equal to the old one. Nothing repeated the report after a control node's renewal or removal.

**Fix.** A later placement with another certificate replaces its equal. A host repeats its reports when the feed shows that a control node's certificate is replaced or revoked.

**Cost.** One report of every VM at each of those events.

**An agent that restarted while the store was down** got its proof from the gateways, which keep the old signatures. The state file now holds each VM's last placement, which takes under 1 KiB for each answer. It goes only into reports to the directory, which ignores an outdated one, so an old disk does no harm. Announcing each renewed placement was rejected: every gateway would verify one signature for each VM of the fleet at once.

**Limits.** If such an agent has also lost its state file, its moved VMs need `ovgate vm place`.

**Tests.** `TestRestoreTakesBackAMovedVMAfterItsPlacementsSignerWasRemoved`, `TestLaterPlacementWithAnotherCertificateReplacesItsEqual`.
