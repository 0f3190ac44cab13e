# A client got success minutes after its guest's lost abort

**Found by** the independent test of [the resets after a guest's FIN](late-resets-after-a-guests-fin.md).

**How it showed.** A guest ended its stream, and aborted with the upload unread. The tunnel lost that RST. A client that ended its own stream later got success.

**Cause.** A guest answers the client's FIN with the same RST after an abort as after an orderly close. Only the agent's record of the abort tells them apart. It lasted 2 minutes, and the gateway sent nothing after a guest's FIN that would have drawn it.

**Fix.** The gateway probes such a connection every 20 s. No probe has to be answered, and a forgotten socket's RST only ends the probes, so a slow download does not depend on them. The record of such an abort lasts 15 minutes, which covers a host's cut.

**No fix without the record.** If the RST is lost before an agent reads it, or with the agent's disk, no node has seen a packet that differs from an orderly close. A direct connection reports success too.

The time of the RST does not tell either. Linux usually remembers a closed socket for 60 s, but not at all once its TIME-WAIT table is full, so an early RST as a sign of an abort would fail the orderly sessions of a busy server. 4926c63 also exits with 0 in `reports/success_after_lost_abort.py`. It reported a reset only if a resume's ACK drew the RST before the client's FIN, and then [also after an orderly close](download-lost-after-guest-close.md).

**Cost.** One ACK every 20 s for each session whose guest has half-closed.

**Tests.** `scenarios.TestLostAbortAfterTheGuestsFinReachesAnIdleClient`, `conntrack.TestAbortAfterTheGuestsFinOutlastsTheHostTimeout` and `tcp.TestKeepaliveAfterTheGuestsFinEndsNoOrderlyConnection`, which replaces a test that expected no probe.
