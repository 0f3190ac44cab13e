# BBR kept its low rate after a repair

**Found by** two rare failures of `tcp.TestLinuxGuestIsNotPacedByAPause/lost_flight`.

**How it showed.** A stall of 20 to 26 s, in 2 of 300 runs with 60 copies on two cores. The trace showed the complete repair, and then a burst that was still paced at 160 B/s.

**Cause.** The ACK for the last small segment gives BBR a new rate sample. By Linux's source, a sample that is shorter than the connection's minimum round trip is discarded. In the test the cores were saturated before the pause and idle after it; in a fleet the new host can be closer. That cause is inferred, not read from the socket.

An attempt to stage it with a delay of 3 ms before the pause found a second bug, in every run: the delay also lost the last ACK. The guest then retransmitted a duplicate, which the gateway took for a new pause, and so it dropped the small window. That stalled for 13.9 s.

**Fix.** That ACK waits for the connection's earlier minimum round trip and 2 ms. A duplicate during a repair starts no new one. After both, 0 of 900 runs failed.

**Failed attempt.** A delay of only the gateway's own minimum changed nothing in the test, whose clock measures a round trip within one iteration as 0.

**Cost.** One round trip and 2 ms more for a repair that needs the small window.

**Test.** `tcp.TestDuplicateDoesNotEndTheSmallWindow`, the pacing case `lost flight after a slow path`, and `expectSampleDelay` in four scripted tests, which expected the same ACK without a delay.
