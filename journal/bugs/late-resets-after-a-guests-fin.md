# Delivering complete streams had delayed or hidden failures

**Found by** the review of the fixes for [complete downloads](download-lost-after-guest-close.md), [later resets](complete-stream-lost-at-reset.md) and [published uploads](published-upload-lost-after-close.md).

**Symptom.** After a guest's FIN, its abort reached only a client that wrote. A client that then ended its stream got success, although the guest had discarded its upload unread. `vm_gone` waited for the reader, or never came. `connect` with a blocked stdout did not exit. A guest kept the connection of an ovgate client that had timed out after its FIN.

**Cause.** Every RST after a guest's FIN counted as a forgotten socket, and a failure could only follow the bytes for which the reader had returned credit.

**Fix.**

- An abort has the ACK flag, and the answer for a forgotten socket does not. The TCP layer ignores the latter while nothing is queued, so the session keeps its guest leg, as it does without a migration. Every other RST is a failure again.
- Before a guest's failure, the gateway asks for credit for its remaining bytes in a Remainder frame. The library grants it within its 16 MiB, so it has all bytes and the failure at once. Released clients skip the frame, and wait as before.
- `connect` then enlarges its pipe or Unix socket, writes the rest and exits.
- A draft again reset the guest of an ovgate client at its timeout, since that client has no confirmation. But `forward` has acknowledged the bytes to its local program, so the complete upload is still delivered first.

**Conflicts.** Where nothing can hold the bytes, acknowledged data comes before a timely reset. A complete stream waits for its reader on a published port, on a local TCP socket, on a terminal, and beyond the system's largest pipe. A complete upload outlasts the client timeout. That wait has no limit, but needs a guest that keeps the socket and answers window probes, like any idle session: a server's exit resets it, and a silent guest gives `host_timeout`.

`connect` still gives up an idle stdin 5 s after the guest's FIN. TCP does not show whether that guest still reads, the exit is documented, and without it `connect` would outlive every guest that has closed.

**Found by the test of this fix.** A window that had grown to 16 MiB had no room for the remainder, and `forward` lost 787 kB for a steady reader. It now grows to 15 MiB (`client.TestFullWindowLeavesRoomForTheRemainder`). If the tunnel lost the guest's abort, `connect` still exited with 0: the agent repeated the RST without the ACK flag, and a client that had closed took any RST for the acknowledgment of its FIN. The agent now sets the flag, and an abort after the guest's FIN fails that client too.

**Also fixed.** `ReadFrom` took an error that wraps `io.EOF` for an orderly end. A `CloseWrite` after a `Write` that `Abort` had interrupted could send a FIN before the reset.

**Cost.** A new frame type. A lost abort needed [a further fix](success-after-lost-abort.md).

**Tests.** `scenarios.TestGuestsLossReachesAClientThatDoesNotRead`, `session.TestScripts`, `client.TestCloseWriteDuringAbortSendsNoFin` and `client.TestReadFromReportsAWrappedEOF`.
