# A repeated drain dropped its deadline

**Found by** the independent check of clients' histories.

**Symptom.** `gateway drain --wait` after `gateway drain --deadline` kept waiting beyond the deadline.

**Cause.** The second request replaced the stored deadline with none.

**Fix.** A drain without a deadline keeps the stored one. Another deadline replaces it, and an undrain cancels it.

**Cost.** A plain drain no longer cancels a deadline.

**Test.** `TestRepeatedDrainKeepsItsDeadline`.
