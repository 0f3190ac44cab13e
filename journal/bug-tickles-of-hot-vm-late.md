# A hot VM's last resets were late after a migration

**Found by** the independent check of clients' histories. The fix for guests behind a NAT had caused it.

**Symptom.** A guest with 18,000 sessions migrated as their gateway froze. Its last sockets were reset after 5.0 to 5.2 s.

**Cause.** A handoff omits the sequence numbers, so the new host sends four tickles for each connection. The pacing of 128 segments in 2 ms was made for one.

**Fix.** Bursts of 256, the default size of a virtio ring. The last resets came after 4.3 and 4.4 s in two runs, against 5.1 s in one run before. The time still grows with the VM's sessions.

**Test.** `datapath.TestTicklePacingLeavesTimeForAHotVM`.
