# After a short outage, an upload waited seconds for the client's retransmission timer

**Found by** the independent check of the clients' history.

**Symptom.** After an outage of 4 to 5 s, output continued at once, but keystrokes arrived up to 5.8 s late.

**Cause.** Any input counted as the connection's recovery, so the client dropped its replacement. The old socket's timer was still backed off.

**Fix.** On Linux, input does not end the silence while the kernel has retransmitted twice in a row, and its timeout exceeds both 0.5 s and the pacer's. `TCP_RTO_MAX_MS` needs Linux 6.15, and allows no less than 1 s.

A first version made no exception while the pacer showed congestion. A TCP handshake whose SYN had been repeated through the outage counted as such, and 32 to 86 of 300 sessions still waited 5.5 s.

**Test.** `TestInputDoesNotRecoverAConnectionWhoseUploadIsBackedOff` in `client`.
