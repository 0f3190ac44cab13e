# `connect` gave up stdin 5 s after the guest's half-close

**Found by** the review of the journal.

**Symptom.** A guest half-closed and kept reading. The producer of stdin wrote 15 s later. The guest had read EOF, and `connect` had exited with 0.

**Cause.** The FIN of `close` and that of `shutdown` are the same, so a timeout decided.

**Rejected.** Waiting for the end of stdin hangs every caller that inherits an idle pipe, after an ordinary close. A keepalive shows the close only after 60 s. A reset in place of the EOF still loses the bytes.

**Fix.** Linux keeps only a TIME-WAIT entry for a closed socket, which answers a repeated byte without a D-SACK block. While `connect` waits, it sends GuestProbe frames, and the gateway repeats the last acknowledged byte once a second. A D-SACK or a pause suspends the timeout. A guest that falls silent after a D-SACK causes `host_timeout`. An explicit timeout, a terminal and `--ssh-host` behave as before.

The independent test of the clients then lost a late line behind a zero window, where no probe is sent. Queued bytes now count as an open socket, since a closed one answers them with a RST (`tcp.TestGuestWithUnacknowledgedBytesMayRead`).

**Cost.** A new frame, which old gateways skip. If the guest never closes and stdin never ends, `connect` waits, as a direct connection does.

**Left.** Other systems keep a whole socket after a close, so the probe would not tell. A guest that cannot be reached for the first 5 s looks like one whose firewall has forgotten the connection. Both [now count as open](connect-takes-silence-for-a-close.md).

**Tests.** `commands.TestConnectKeepsStdinWhileTheGuestReads` and `tcp.TestProbeTellsAnOpenSocketFromAClosedOne`.
