# `forward` dropped an upload that was written during a long pause

**Found by** the independent test of the clients.

**Symptom.** A program wrote 50,000 bytes and closed during a pause of 90 s. If the guest sent a greeting or half-closed, about half of such uploads ended with a reset.

**Cause.** The first write toward the closed local socket failed, and any error aborted both directions.

**Fix.** After the local FIN, a failed write discards only the download. The upload finishes, and the session closes in order. `connect` on a TCP socket shares the code. On Linux, `rawsocket.HasReceivedFin` finds a FIN behind unread bytes. On other systems the FIN counts once it has been read, or the socket's error is `EPIPE`.

**Cost.** The session of a program that closed lasts until the guest has taken its upload.

**Tests.** `scenarios.TestCompleteStreamsArrive`, `rawsocket.TestHasReceivedFin`.
