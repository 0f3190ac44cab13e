# The test of the pacing delay's metric failed on a busy machine

**Found by** repeated runs of the package with the race detector: 1 of 12 failed with "the reported pacing delay is 0s, expected most of the stall of 748ms".

**Cause.** The test took any stall of half its pause for a pacing delay. Waits for a CPU had inflated the guest's timeout, and so the outage from 0.9 s to about 3 s. The gateway rightly offered its small window, which the guest filled at its persist timer, 0.7 s later. The guest's timestamps kept pace with the clock, so there was no pacing delay to report.

**Fix.** `TestPacingDelayOfALinuxGuestIsReported` is skipped if the gateway has offered the small window. Its assertion is the same.

Another of those runs failed `TestLinuxGuestIsNotPacedByAPause/short_second_pause_without_timestamps`, at 2.15 s for a limit of 2 s. Its packet log has gaps of 0.2 s in the middle of a flight, on four cores that also ran four emulated guests. That test is unchanged.
