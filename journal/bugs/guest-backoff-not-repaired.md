# A default Linux guest waited for its backed-off timer

**Found by** the independent tests of the hosts and of fault histories, and by a failure of `qemu.TestGuest` in CI.

**How it showed.** A guest with CUBIC that accepts ICMP stalled for 3 to 13 s. In CI, a guest ran unplaced for 3.7 s, and its echo came 3.2 s after `vm place`. That needs the blackout to begin between a line's delivery and its echo, so the test rarely failed.

**Cause.** Three causes.

1. A connection whose guest was heard just before an announced pause got no probe at the resume. That assumes that the guest sends nothing in the pause. It does if it runs unplaced, without an agent or on a cut-off host.
2. ICMP errors revert Linux's backoff only if they quote its exact SND.UNA. The gateway quoted the last ACK that it had sent, which a cut may have lost. Its next ACK then covered a part of the guest's merged retransmission, which restarts no timer and makes Linux ignore later errors.
3. A handoff carried only the copies that this host had retransmitted. Imported copies wait 500 ms for that, so a second handoff within that time dropped them.

**Fix.** (1) The probe is skipped only after a pause of up to 1.5 s. The guest's next retransmission is then at most that time and one timeout away. (2) The gateway remembers its last 8 ACK numbers, and quotes those within one segment of RCV.NXT. (3) A handoff carries all copies.

**Cost.** A paced probe for each idle connection after a long pause, 33 bytes for each connection, and for a connection with lost small segments up to 8 further bursts of ICMP errors. A guest that has missed more than 8 ACKs for less than one segment of data still waits for its timer.

**Considered.** The timestamp echo could select the one right ACK, but needs a time for each ACK, and fails without timestamps. SACK reneging would force a retransmission without ICMP, but is a further mechanism, whose conditions differ between kernels. A draft applied the limit of (1) to each resume alone, and `vm place` causes two: the second one ended the probing. The first draft left the list's unused entries at zero, which is a valid sequence number.

**Test.** `tcp.TestLongAnnouncedPauseIsProbed`, `tcp.TestBackoffIsRevertedIfTheCutHasLostTheLastAcks`, `snoop.TestSegmentsWithoutARetransmissionMoveToo` and `qemu.TestGuestTimers/unplaced_guest`. The testers' five cases had stalls of at most 0.3 s in one run.
