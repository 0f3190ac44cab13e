# A migration dropped the replay record of a session whose guest had closed

**Found by** the independent test of the fixes to failovers, first in a recorded history. With the trigger, 40 of 40 sessions were lost, also with 0.2.0.

**Symptom.** Both FINs had passed, but the client still lacked the last bytes or the result. After a migration and the gateway's crash, it was told that the VM's host had no record.

**Cause.** Before each handoff, the agent removes the connections that closed over 2 s ago. That included those with a replay record.

**Fix.** A connection that allows failover stays. The gateway's notice ends the record of a finished session, so few remain. None of the 40 was lost then.

**Open.** By the same test, such a session survives only one failover, probably because the guest's RST to the first successor ends the record. It also cannot fail over after a transfer during a pause, since the successor's notice is sent only once.

**Test.** `TestRemoveClosedKeepsAConnectionThatAllowsFailover`.
