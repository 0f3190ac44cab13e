# Reordered SYNs stalled a handshake with an idle Linux listener

**Found by** the independent check of client histories, as a lead.

**Symptoms.** Three sessions that opened just before a pause, on a path with jitter, got no greeting. One was reset after 67 s.

**Cause.** A SYN that its repetition has overtaken fails the request socket's PAWS check, and gets a bare ACK. The gateway took that ACK for proof of an established socket, and echoed its timestamp. Recent Linux completes a handshake only if the echo lies between its first and its last SYN-ACK (`TcpExtTSEcrRejected`). So each ACK was dropped until the guest's next SYN-ACK arrived. The record has no packets, but its times fit: the repetitions that were due at 1, 3, 7, 15 and 31 s all fell into pauses or a cut, and the reset followed the first resume after the request socket's expiry.

**Fix.** On an unconfirmed connection, a bare ACK with the handshake's numbers only updates the window, unless it answers a keepalive probe. That also covers the answers to the probes of a split handshake, of which only the first was exempt.

**Rejected.** One timestamp for all repetitions of a SYN: probes and old duplicates cause the same ACK.

**Test.** `tcp.TestHandshakeWithReorderedSYNs`. It shows the bug only on a kernel with that check.

## The fix reset sessions without data

**Found by** the independent test of this fix. A guest with TCP keepalive lost 39 of 60 such sessions after a pause of 8 s. Its own probe marked it as established, so the pause held the ACK, and the answer that would have released it was taken for a request socket's. Such a guest is now exempt (`TestGuestsKeepaliveIsAnsweredAfterAPauseWithoutData`).
