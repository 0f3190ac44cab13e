# A domain that moved on before its spare grant was used became unreachable

**Found by** the review of the journal.

**Symptom.** One offer took a domain through a host whose agent died to a third host. That one replaced the offer while it reached no gateway, and its agent died too. On the fourth host, the session had no echo for 90 s.

**Cause.** Only the spare grant leads from the recorded owner to the third host. It joined the chain only after a refusal, which that host never heard, so its offer lacked it.

**Fix.** An offer includes the spare grant with which its host has received the domain. A node ignores it unless it needs it.

**What remains.** A move is still unprovable once every host and gateway with its chain has restarted while the directory lacks it. An old disk still repeats an unconfirmed deletion, which ends a VM that was imported again with that ID on that host. See [the first](move-without-grants.md) and [the second](old-disk-repeats-deletion.md).

**Cost.** One more grant in the metadata, for 30 s after a migration.

**Test.** `TestUnusedSpareGrantMovesOn` in `test/qemu`.
