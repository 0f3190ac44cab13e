# A guest that was restored on its own host spliced a stream

**Found by** two independent tests: one attached a restored state file in a new process under the same ID, and the other ran `loadvm`.

**Symptom.** A download had lines of both copies of the guest, and `connect` exited with 0.

**Cause.** Only a change of location began a [check of the lineage](../guest-lineage.md). The new process causes no event at a gateway at all, and `loadvm` looks like `stop` and `cont`.

**Fix, in part.** The guest's segments begin the check (`tcp/restore.go`). No protocol changes.

1. A bare ACK whose numbers are behind, and whose TSval precedes that of the last data by over 0.5 s, begins the lenient check. In a check, such a segment counts as behind. If it was only late, the session waits one round trip. Such data may be an agent's copy, so it only prompts a probe.
2. After a pause on one host, each idle connection sends a keepalive probe, and nothing waits for the answer. A bare ACK that is newer than the last data, and yet precedes its end, resets the session. Linux sends such an ACK only under a window that has shrunk. So the rule needs a Linux guest, and a connection whose every window this gateway has sent without lowering the edge.

A migration gets neither a probe nor a wait. A pause on one host costs a probe and its answer for each idle connection.

**Attempts.**

| Attempt | Result |
| --- | --- |
| Rule 1 for bare ACKs only | The new process spliced in 1 of 1 runs: nothing asked the guest for a bare ACK. |
| Rule 1 and the probe after a pause | The new process was reset in 2 of 2 runs, and `loadvm` spliced in 3 of 3. In a trace, the emulated guest's clock had not gone back: its ACK was 24 bytes behind and 15 ms ahead. It rewrote those bytes 131 ms later, before a lenient check could have decided. Hence rule 2. |
| Refuse `attach` of another process under a known ID | Not built. It would stall the sessions of a guest that has moved to a new process without a rollback. |
| Let the agent recognize `loadvm` | Not built. QEMU sends the same events as for a pause, and a poll can miss `restore-vm`. |

**What remains.** A copy that has rewritten all lost output before the gateway hears its ACK has a true successor's numbers. Rule 1 also misses a copy that is silent until its clock has caught up. Rule 2 is off after a transfer, a failover, or any shrunk window.

**Tests.** `tcp.TestGuestThatIsRestoredWithoutAMoveFailsACheck`, `TestDataOfAnEarlierClockPromptsABareAck`, `TestBareAckAfterASuspensionShowsLostOutput` and `loop.TestPauseOnOneHostEndsOnlyASessionThatHasLostOutput`. The remainder is `tcp.TestKnownBugRestoredGuestThatHasRewrittenItsOutputContinues`.
