# Gateways refuse failovers for 2 s when their control node loses its peers

**Found by** the soak, in which two failovers took 9 to 10 s. The cause was inferred from the logs.

**Cause.** A failover needs a quorum's confirmation from the last 3 s, and such a node ends its streams only after 5 s.

**Fix.** Each control node's answer to a gateway's report already states its own confirmation. The gateway now moves its feed to a node with a later one once its own is 2 s old, as it did for a changed publication.

**Rejected.** Leaving after 2 s without that evidence: every election would send all gateways to the next node, which may be the dead one.

**Test.** `TestStreamWithoutConfirmationsMovesBeforeItsAccessRecordsExpire`. No end-to-end run covers it.
