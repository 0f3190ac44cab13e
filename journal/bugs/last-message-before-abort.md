# `forward` lost the last message before a local RST

**Found by** the independent test of the clients.

**Symptom.** A program ignored the greeting, wrote a line and closed, which sends a RST. The guest got 67 to 84 of 100 lines, and a direct server all.

**Cause.** The gateway read the line and the reset in one turn, and aborted the guest's connection before its next transmission.

**Fix.** It transmits a queue of up to 17 KiB once, within the guest's windows, before the RST. The script now gets 100 of 100. As on a direct connection, nothing is retransmitted after an abort, so `Abort` still resets at once.

**Test.** `scenarios.TestGuestGetsTheMessageBeforeAnAbort`.
