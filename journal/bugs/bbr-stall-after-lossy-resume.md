# A guest with BBR stalls after a migration during heavy loss

**Found by** the independent check of the promises.

**Symptom.** One of 111,447 sessions had no echo for 44 s, and then none for 24 s until its gateway's planned kill. It was published, and its VM had resumed during 20% loss. In a directed test, 6 of 3,600 resumes stalled for 2 to 3.4 s, and 3 of 2,400 with 4926c63. None of 2,400 did with CUBIC. The long stall did not repeat.

**Cause, not confirmed.** In the short stalls, the guest had unsent bytes, nothing in flight and an open window, which suggests its pacing timer.

**Not attempted,** and without a test.

**Later reproduced and fixed:** see [../guest-timers-after-loss.md](../guest-timers-after-loss.md).
