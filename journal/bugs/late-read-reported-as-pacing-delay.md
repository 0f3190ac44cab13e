# A gateway that waited for a CPU reported a pacing delay that the guest did not have

**Found by** a CI run, in which `tcp.TestPacingDelayOfALinuxGuestIsReported` saw a reported delay of 1.16 s and a stall of 0.87 s.

**How it showed.** 270 runs on busy cores all reported 0.76 to 0.80 s for the staged delay, so that report was not inflated. But the test kept the largest report of the connection, and 3 of 120 runs had one of 0.20 to 0.26 s before the pause, in the bulk transfer. With 60 such transfers at once on seven busy cores, 300 connections gave 33 reports of 0.11 to 0.76 s. The CI run's stall was the usual one, so its 1.16 s was probably such a report. That is an inference: I did not have the packets of its bulk transfer.

**Cause.** A step of TSval against the gateway's clock counted as a pacing delay if a bare ACK with the same TSval *arrived* at least 50 ms later. A gateway that reads a backlog sees such a step, since it reads packets of different ages together. If it then waits for a CPU again before the end of that flight, a bare ACK from the same millisecond of the guest confirms the step. All five logs that I read showed this. Only `ovgate_gateway_guest_pacing_delay_seconds` uses the report, so an overloaded gateway blamed its guests.

**Fix.** The ACK must echo a timestamp that the gateway sent at least 20 ms after the step arrived. That proves that the guest's TSval stood still, whenever the gateway reads the ACK.

**Tests.** `tcp.TestOnlyAConstantTimestampConfirmsAPacingDelay` replays recorded packets on a virtual clock: the staged delay gives exactly 788 ms, and the late read gave 478 ms before the fix. `tcp.TestPacingDelayOfALinuxGuestIsReported` depended on BBR's samples and had two skips. It now sets `SO_MAX_PACING_RATE` to one byte per second, so a real kernel paces for 1,000 s, and the report must be that less at most the test's own duration.
