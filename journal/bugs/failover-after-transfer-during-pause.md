# A session that moves during its VM's pause cannot fail over

**Found by** the independent check of histories, which lost 11 sessions like that in three runs. The successor crashed before the resume, and the client was told that the host had no record.

**Cause.** A paused VM's agent grants no claim, so its fence still named the first gateway, which was alive. That one's tombstone then either denied the session or claimed it for a reset. Each ended the replay record.

**Fix.** A successor without a grant has not changed the guest's connection, so the record is still valid. The tombstone's claim for the reset now names the dead gateway that it has followed. The agent moves the fence there, and all the rules for a dead holder apply.

A first version also let such a tombstone answer no query during its search. The deterministic simulation found a deadlock in 8 of 240 seeds: the search waited for a second tombstone that was resetting the session, whose claim waited for the first one's denial at the agent, so the guest was never reset. An exception for a search that had been told of that reset still left two failing seeds. The rule was removed, and 800 seeds pass. The simulation's model now follows a fence that moves without a grant, and checks that move with three new invariants.

Two other ways were rejected by reading. Keeping the record after any denial would block a new connection with the same ports for 30 s. Moving no such session during a pause would hold up drains and upgrades.

**Cost.** One new field. If no gateway recovers such a session, its guest is reset after 30 s, as for any failover.

**Remains.** If the VM runs, and a query reaches the tombstone after the asking gateway has the verdict but before the tombstone has ended its search, the denial still ends the record.

**Tests.** `TestFailoverAfterATransferDuringAPause`, and `TestFailovers` in `test/deterministic`.
