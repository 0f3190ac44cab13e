# A restarted agent dropped the frames that a guest had queued

**Found by** the independent test of the core. 4926c63 does not have it.

**Symptom.** An agent was down for 14 s while its guest wrote on 300 sessions. It returned, and the VM migrated. 153 sessions stalled for up to 12.5 s, and the agent counted 2,481 `unsolicited` drops.

**Cause.** `Connect` drains the TAP queue before it takes the state file's connections. So the [limit on packets outside open connections](guest-flood.md) applied to the whole queue, and only 1,024 datagrams passed. The repair of the guest's timers hid the loss, except for [a connection's first bytes](first-bytes-get-no-repair.md).

**Fix.** During the drain, the limit also consults a read-only copy of the saved connections.

**Rejected.** Exempting the whole drain would allow a flood at each migration. Restoring the connections earlier would lose them if `Connect` fails, and change how queued RSTs are tracked.

**Cost.** A VM's saved connections are decoded twice at an agent's start. An agent without its state file still limits the queue.

**Test.** `datapath.TestRestartedAgentLimitsOnlyQueuedSegmentsOfUnknownConnections`.
