# A reverted guest read a probe's zero byte, and its session hung

**Found by** the independent test that was based on reports about similar systems. The client sent `first `, and `ab` after a snapshot. After the revert the guest read `first \x00`, and the session never ended.

**Cause.** The probe after a resume carries one or two bytes at an acknowledged sequence number, and those were zeros. For the reverted guest they were new data. And every packet of the guest, whatever its numbers, restarted the host timeout.

**Fix.** The sender keeps the last three acknowledged bytes, and the probe repeats them. Only an acceptable segment that acknowledges at least SND.UNA restarts the host timeout or postpones the keepalive. One old ACK does not reset the session, because the network may have duplicated it.

**Cost.** Such a session ends with `host_timeout`, not at once.

**Tests.** `tcp.TestRestartProbeRepeatsTheStreamsBytes`, `tcp.TestOldAcknowledgmentDoesNotAnswerAKeepalive`, `failures.TestGuestThatAnswersWithWrongNumbersTimesOut`.
