# A hot VM's last resets were late after a migration

**Found by** the independent check of clients' histories. The fix for guests behind a NAT had caused it.

**Symptom.** A guest with 18,000 sessions migrated as their gateway froze. Its last sockets were reset after 5.0 to 5.2 s.

**Cause.** A handoff omits the sequence numbers, so the new host sends four tickles for each connection. The pacing of 128 segments in 2 ms was made for one.

**Attempt, undone.** With bursts of 256, the last resets came after 4.3 and 4.4 s. But `TestVerdictResetsIdleConnections`, whose connection count follows the burst size, then failed for gVisor guests in one of two runs of the whole suite, on a machine short of CPU time. 27 runs of that test alone passed with each size, so the cause is not shown.

**Open.** A handoff with the sequence numbers would need only one tickle for each connection.
