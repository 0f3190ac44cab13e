# After a restore on new control nodes, the removal of the old ones leaves migrated VMs unreachable

**Found by** the independent test of the operator's tools. A VM that had migrated since the backup stayed recorded on its former host.

**Cause.** The new host's only proof was a placement that the lost control node had signed. The removal revoked that signature before the agent, which still had the old `controls`, could present it.

**Fix.** A restore records the control nodes that it leaves out. Their removal is refused, with the names of the hosts, until every host has reported or is removed.

Accepting such a placement despite the revocation was rejected: a removal would then report success while the key could still place VMs. Refusing every name that the store does not know would also delay the removal of gateways and hosts.

**Remains.** A control node that was enrolled after the backup is not in the list, and neither is one that stays a member. Their early removal still needs `ovgate vm place`.

**Test.** `TestFormerControlNodeIsRemovedOnlyAfterTheHostsReports`.
