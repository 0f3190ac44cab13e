# A published client's upload was discarded after its close

**Found by** the independent tests of streams, access and users' reports.

**Symptom.** A client wrote, saw its bytes and FIN acknowledged, and closed. A guest that was paused or read slowly got a reset 2 minutes later.

**Cause.** The gateway's keepalive drew a RST from the client's forgotten socket, and the session abandoned the bytes in its queue and in the socket. The client timeout did the same to a complete upload on either kind of leg, and so did a guest that read nothing for that long.

**Fix.** A plain leg whose socket has received a FIN keeps passing on its input, also while the session is still connecting. The socket's error cannot show that FIN: it is `EPIPE` only until the gateway has sent its own. A client timeout after the client's FIN also leads to `Orphaned`. That state now waits without limit for a guest that does not read, unless the gateway drains or the guest has written bytes that nobody reads. A RST on a TLS leg still resets at once, because it is the library's `Abort`.

**Cost.** A guest that never reads keeps such a session for as long as it keeps its socket.

**Tests.** `session.TestScripts`, `scenarios.TestCompleteStreamsArrive`.
