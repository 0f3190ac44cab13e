# A backup without a free descriptor never reset a lost gateway's clients

**Found by** the independent test of the core.

**Symptom.** 20 of 20 idle clients had no RST 16 s after the shortage had ended.

**Cause.** The resetter opened two sockets at the verdict, and ended if that failed.

**Fix.** It tries again every 600 ms, for as long as it would send tickles.

**Test.** `TestBackupResetsClientsAfterADescriptorShortage` in `test/published`.
