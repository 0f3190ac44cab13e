# `vm place` for a restored guest, or a second placement, delivers a spliced stream with status 0

**Found by** the independent test of [the announcement of a source's exit](placement-resets-a-returned-vm.md). 0.2.0 has it too.

**Symptom.** A guest migrated through a state file, ran on the destination, and was restored from that file and placed. A download then had lines of both copies in 9 of 10 runs. So it had when an earlier copy was placed after another placement. The independent test of the core later showed it for a libvirt domain whose source's agent was down during the migration, and so stated no withdrawal.

**Cause.** The gateway inferred rollbacks from the history of locations. A guest's state can outlast its process and reach any host, and a placement ends that history.

**Fix.** The gateway [asks the guest](../guest-lineage.md) after each placement, and after each move whose pause it has missed. The connection's part of that knowledge moves with a transfer. `GuestExit` is deleted.

**Tests.** `TestGuestWithoutItsFirstAckMustRetransmitTheSameBytes`, `TestLineageCheckRefusesOnlyAnEarlierCopy`, `TestUnannouncedMoveEndsOnlyASessionWhoseGuestIsBehind`, `TestOutdatedSegmentOfAnotherHostIsDropped`, and the step `placement of an earlier copy` of `TestUnusualRuns`.
