# After a rollback with `withdraw`, a session delivers a spliced stream and exits with 0

**Found by** the independent test of the connectors.

**Symptom.** A QEMU migration completes, the guest runs on the destination for 0.8 s, and that process dies. The orchestrator runs `withdraw` and continues the source. A download then has 1 to 3 of its 40 lines from the discarded copy, and ends with EOF. An upload hangs until the host timeout.

**Cause.** The source announces (r+1, running, source), which the gateways took for one more migration. The guest's TCP state had gone back, so its new bytes under acknowledged sequence numbers were dropped as duplicates, and the rest was appended.

**Fix.** There are two parts, because a gateway accepts a chain host's packets before its location.

1. The source states what only it knows. `Location.withdrawn_epoch` says that the guest has stayed in its process since the offer of that epoch. It is in the follower's file and in the directory's record, so it reaches a gateway by every path.
2. Each connection records the host and epoch of its last progress: data, a FIN or a new ACK. After progress on a destination, it drops the source's segments until the location is the source again. If that location withdraws the epoch of the progress, the session is reset.

| Option | Why not |
| --- | --- |
| Infer the rollback from the guest's numbers | A rolled-back segment looks like a retransmission. |
| Infer it from a return without the destination's grant | A gateway that has missed a pause sees a real migration in the same way, and a requested grant hides a real rollback. |
| `withdraw` asks the gateways whether the destination has run | It misses a gateway that is cut off, and the source's packets between `cont` and `withdraw`. |
| Reset every session | Idle ones are intact. |

None of these was built.

**Cost.** 40 bytes for each connection, and one comparison for each packet. After a QEMU migration, a segment of the source that arrives behind the destination's progress is dropped, and the guest retransmits it. Handoffs of the API are exempt.

**What remains.** The source's agent and the gateway must both have the fix. A gateway that misses every location of the source between the rollback and the VM's next migration does not notice, and neither does one whose source lost its files before `withdraw`. A gateway that gets a session by a transfer while the VM is on the destination resets it even if it was idle, and takes the source's segments until it has the location.

**Tests.** `TestRollbackEndsOnlyASessionThatHasAdvanced`, and the step `deletion` of `TestGuest`.
