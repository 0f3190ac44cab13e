# A state file that was attached in a new process on the same host spliced a stream

**Found by** the independent test of the data path. 0.2.0 has it too.

**Symptom.** A guest was saved to a state file and continued. Its process died, and the file was restored in a new one and attached under the same ID. A download had lines of both copies, and `connect` exited with 0.

**Cause.** The new process took over the old location, as after a restart of the agent. No gateway got an event, so none began [the check of the lineage](../guest-lineage.md).

**Fix.** The agent states what only it knows. If it has the record of another process for the ID, and the other nodes name it as the owner, it attaches the new process at the next epoch, with `Location.restored_epoch`. A gateway whose location precedes that epoch runs the check of a placement on the guest's own host. So a guest that has lost nothing usually keeps its sessions, but not always (see below).

| Option | Why not |
| --- | --- |
| Infer the restore from the guest's timestamps | [Tried](restore-on-the-same-host-splices-a-stream.md): late packets reset healthy sessions. |
| State a rollback, as `withdraw` does | The agent cannot tell one from a save and a restore without loss, or from a migration to a new process on the same host. Those would lose every session. |
| Refuse `attach` until `vm place` | It has no race, but needs the control plane and an operator for those two cases. |
| An epoch 1,000 above the known one, for a gateway that is ahead of those that answer | It could outrank the destination of the previous process's offer. |

Only the first was built.

**Cost.** One field in a location and one in a follower's file, which 0.2.0 ignores. Such an `attach` first asks the gateways and the directory, for up to 1 s, and fails with a repeatable error if none answers. Every other `attach` is unchanged.

**False resets.** `attach` inherits [the false positive of that check](quick-second-move-resets-a-session.md): a guest that stops before it has taken the ACKs for its first output since the previous resume or `attach` can lose a busy session, although it has lost no data. With lossless migrations to a new process and a round trip of 10 ms, the independent test of the hosts saw 2 of 24 sessions reset within 11 moves, and 3 of 24 within 4. Before this fix there was none in 31 moves. With a pause of 0.5 s it saw 2 of 24 within 4 moves, and none in 17. With other timings and no added delay, it saw one in about 350 moves.

**What remains.** The agent connects the guest and announces it in one step. If a segment of the guest precedes the announcement, or the previous process was heard in the last second, the check is the lenient one, which misses the loss of only the last flight. A guest that has rewritten all its lost output can deliver bytes before the announcement. An agent without its files states nothing, and neither does a hypervisor that calls the API.

**Tests.** `loop.TestNewProcessEndsOnlyASessionWhoseGuestIsBehind`, and the step `earlier copy in a new process` of `TestUnusualRuns`.
