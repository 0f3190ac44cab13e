# A repeated drain dropped its deadline

**Found by** the independent check of clients' histories.

**Symptom.** `gateway drain --wait` after `gateway drain --deadline` kept waiting beyond the deadline.

**Cause.** The second request replaced the stored deadline with none.

**Fix.** A drain without a deadline keeps the stored one. Another deadline replaces it, and an undrain cancels it.

**Cost.** A plain drain no longer cancels a deadline.

**Test.** `TestRepeatedDrainKeepsItsDeadline`.

## The fix revived a canceled deadline

**Found by** the independent check of clients' histories. After `drain --deadline` and `undrain`, the store returned to a disk from between the two. A plain drain, stored before the gateway's first report, copied the old deadline into a new decision, which outranked the undrain. All 10 sessions were reset.

**Fix.** A copied deadline keeps the time of its own decision, and a gateway that knows a later decision without it ignores it. The control node does not copy it if a report already shows such a decision. A gateway of an earlier version has only that second protection.

**Test.** `TestDrainRevivesNoCanceledDeadline`.
