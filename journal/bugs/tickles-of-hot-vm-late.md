# A hot VM's last resets were late after a migration

**Found by** the independent check of clients' histories. The fix for guests behind a NAT had caused it.

**Symptom.** A guest with 18,000 sessions migrated as their gateway froze. Its last sockets were reset after 5.0 to 5.2 s.

**Cause.** A handoff omits the sequence numbers, so the new host sends four tickles for each connection. The pacing of 128 segments in 2 ms was made for one.

**Attempt, undone.** With bursts of 256, the last resets came after 4.3 and 4.4 s. But `TestVerdictResetsIdleConnections`, whose connection count follows the burst size, then failed for gVisor guests in one of two runs of the whole suite, on a machine short of CPU time. That was [another bug](slow-guest-outlasts-tickles.md).

**Rejected.** Sequence numbers in the handoff would change its format, and help neither after a restart of the agent nor with QEMU, which has no handoff.

**Fix.** Each of the four tickles has its own pass over the connections, and a socket that has answered gets no further one. Its answer also gives the later rounds their numbers. The last resets came after 3.6 and 3.8 s, against 5.0 s before and 3.7 s with 4926c63 (one run each). With a restart of the agent in place of the migration, they came after 4.6 s.

**Limit.** A guest whose firewall passes only one of the four needs more passes. Behind `ct state invalid drop`, the last resets came after 4.4 s, against 5.0 s before and 4.7 s with 4926c63.

**Test.** `datapath.TestOnlyASocketsAnswerSparesTheOtherTickles`.
