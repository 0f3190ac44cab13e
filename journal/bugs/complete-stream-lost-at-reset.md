# The commands discarded a complete download at a later reset

**Found by** the independent test of the clients.

**Symptom.** `forward` had received 1 MB and the FIN when its gateway was killed. The local reader got 128,512 bytes and a reset.

**Cause.** After any failure, the commands gave their output 300 ms, although the library keeps a complete stream readable.

**Fix.** `Conn.HasReceivedFin` tells the commands that the stream is complete. They then deliver it without a time limit, and report the failure afterwards. A program that writes another 16 KiB might be blocked and never read, so it is reset once it has not read for 10 s. The gateway's part is in [its own entry](download-lost-after-guest-close.md).

**Cost.** With a complete download and a blocked stdout, `connect` reports a failure only after the reader has continued or exited.

**Tests.** `scenarios.TestCompleteDownloadOutlastsItsSession`, `scenarios.TestResetAfterFinReachesAClientThatOnlyWrites`.
