# A domain's end is missed after an unsaved arrival

**Found by** the independent test of hosts.

**Symptom.** With 3 s for each fsync, the destination's agent was killed after the sessions had resumed, and the domain was destroyed before its restart. The VM stayed `running`.

**Cause.** The resume does not wait for the domain's file, so the next agent has no record of the run.

**Open.** No fix was attempted. Waiting for the file would stall every arrival on a slow disk.

**Test.** `hosts/stop_after_unsaved_arrival.py` in `test/knownbugs` shows it.
