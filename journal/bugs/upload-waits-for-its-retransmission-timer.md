# After a short outage, an upload waited seconds for the client's retransmission timer

**Found by** the independent check of the clients' history.

**Symptom.** After an outage of 4 to 5 s, output continued at once, but keystrokes arrived up to 5.8 s late.

**Cause.** Any input counted as the connection's recovery, so the client dropped its replacement. The old socket's timer was still backed off.

**Fix.** On Linux, input does not end a silence of over 3.3 s while bytes are unacknowledged, and the kernel's timeout exceeds both 0.75 s and the pacer's. None of 480 uploads then waited for over 2.1 s. `TCP_RTO_MAX_MS` needs Linux 6.15, and allows no less than 1 s.

A first version made no exception while the pacer showed congestion. A TCP handshake whose SYN had been repeated through the outage counted as such, and 32 to 86 of 300 sessions still waited 5.5 s. A second required two consecutive retransmissions, and 2 of 80 uploads still waited up to 3.9 s. Probably an ACK of bytes from before the outage had reset that count.

**Test.** `TestInputDoesNotRecoverAConnectionWhoseUploadIsBackedOff` in `client`.
