# A guest that was restored on its own host spliced a stream

**Found by** two independent tests: one attached a restored state file in a new process under the same ID, and the other ran `loadvm`.

**Symptom.** A download had lines of both copies of the guest, and `connect` exited with 0.

**Cause.** Only a change of location began a [check of the lineage](../guest-lineage.md). The new process causes no event at a gateway at all, and `loadvm` looks like `stop` and `cont`.

**An attempt, not kept (256121b4).** The guest's segments begin the check. No protocol changes. Both scripts then ended with a reset, in 3 of 3 runs each.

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

**Why it is not kept.** Its independent test reset sessions whose guest had never moved: 18 of 128 when 30% of the packets came 1 s late, and 31 of 82 with duplicates and a stop of the agent for 0.5 s. A late ACK began the check, and the next one failed it. Six probes and three equal ACKs ended those resets, but only lower their probability. A restore on the guest's own host is an operator's command with a workaround, and late packets are not.

Rule 2 alone caused no false reset. But it needs a guest's clock that does not go back, as the emulated one did not, so it would miss a guest whose clock is restored with it.

**Fix for the new process.** [The agent states it](new-process-splices-a-stream.md).

**Fix for `loadvm`, in part.** The agent cannot state it: the command gives only `STOP` and `RESUME`, and after `stop` no event at all. So the gateway asks, and accepts only a proof. After a pause on one host, each connection sends one byte from before the start of its stream, in its repair's first probe if it has one, and continues without waiting. An ACK resets the session if all of these hold:

1. It has the pause's epoch, and nothing with that epoch, or since the resume, has advanced the connection. So the agent has read it after all known progress, however late the network delivers it.
2. The probe has been sent, and its byte is the ACK's D-SACK block. So it answers this pause's probe, and is no older ACK that later segments have overtaken in the guest.
3. Its acknowledgment number or its echo is behind, or its sequence number is. The last counts only if this gateway has sent every window of the connection, and none was zero or has lowered the edge.

No rule uses a clock or a count of attempts. In doubt the session continues, as it did before.

| Option | Why not |
| --- | --- |
| The lenient check after each pause | It adds a round trip to each pause, and misses the loss of one flight, as in the tester's script. |
| The agent states a possible restore if the disk has a snapshot | Each pause of such a guest would risk the false resets of the strict check. |
| Follow the job of `snapshot-load` | It does not cover `loadvm`, and the guest's packets can precede the statement. |
| Drop new data whose acknowledgment number is behind | It would cover lost input, but an agent's copy of a lost segment looks the same. |

None of these was built.

**Measurements.** The control of the tester's script was exact. Its download was reset, and so were those with a line every 20 and 300 ms, the latter also at a round trip of 20 ms. 133 pauses and `savevm` commands ended none of 48 sessions: 65 while 30% of the packets came 1 s late and others twice, and 68 with 20 ms of jitter, 2% loss and duplicates.

**Cost.** One probe and its answer for each connection to a Linux guest after a pause on one host, and three comparisons for each outgoing ACK. A migration gets no probe.

**What remains.** A copy that has lost input marks no answer with a D-SACK block. One that writes beyond its lost output before the probe arrives ends the check. The probe is not repeated, and [some sessions get none](late-probe-answer-resets-a-session.md). A pause under an offer names the destination, and begins no check.

**Tests.** `tcp.TestOnlyTheAnswerOfAnEarlierCopyProvesARestore`, `TestProgressAfterAResumeEndsTheRestoreCheck`, `TestRestoreProbePrecedesTheAckOfAResume` and `loop.TestOnlyAnAnswerFromAfterASuspensionShowsARestore`. `loop.TestKnownBugRestoreOnTheSameHostContinuesASession` and `tcp.TestKnownBugRewrittenOutputEndsTheRestoreCheck` show what remains.
