# After a rollback, an idle session stalls for as long as its guest ran on the destination

**Found by** the independent test of the core. 0.2.0 has it too.

**Symptom.** The guest answered a keepalive probe on the destination, and was then rolled back. The session had exchanged no data there, and had no echo for 61 s.

**Cause.** The source's clock had stood still, so its timestamps were below TS.Recent. A resume allows for that, and the first guess, that the check stayed in force, was wrong. The repair of the guest's timers keeps the newest timestamp from before the pause, and made it TS.Recent again at its end.

**Fix.** When TS.Recent goes back, so does the repair's timestamp.

**Test.** `TestRepairFollowsAClockThatHasSteppedBack`.
