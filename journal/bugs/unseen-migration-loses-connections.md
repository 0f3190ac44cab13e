# A migration during an agent's restart lost the list of connections

**Found by** the independent test of the core.

**Symptom.** A domain migrated while the source's or the destination's agent was down, and a gateway died. The guest kept all of that gateway's connections.

**Cause.** The list moved only during the migration. A live gateway repairs that with its ACKs at the resume.

**Fix.** The source already watches for the destination's claim. It then sends the list again, from its memory or its state file, unless both agents took part and the claim was prompt. The destination accepts it from the signer of its spare grant. A domain that returns first gets the list that its source has in memory.

**Cost.** One lookup a second for each unclaimed migration, for 5 minutes. The list is not accepted after a migration with an older host's `--xml` file, or a second migration.

**Test.** `TestGatewayLossInAnUnseenMigration` in `test/qemu`.
