# An idle client counted as absent at its gateway's crash

**Symptom.** `TestRestartedAgentsKeepPromises` failed in 15 of 48 runs, eight at a time on a busy machine. Every violation was a stall of 2 to 3 s in a session whose gateway had been killed and restarted at once. Each of those sessions ended with `gateway_lost` within P3's limit.

**First cause, in the client.** In one run, 508 sessions were reset 0.5 s after the kill, and 503 after 4.0 s. The late ones were idle and older than 8 s. Such a session gets heartbeat datagrams instead of frames, and the time of its last input ignored them. So it counted as having been away, and as having perhaps missed a drain. It then waited 4 s instead of 0.5 s for a gateway that did not answer its search: here the other one, whose previous incarnation had no verdict yet. A session now takes over the time of the last datagram when it leaves its subscription.

A wrong guess was the 4 s after which refused connections suffice without a witness. It fits the time, but not the split by age.

**Second cause, in the rule.** A few sessions of any age waited for the verdict, always when frozen control nodes had resumed just after the kill. The code suggests why, though no trace confirms it: such a witness reports a short silence, so the client takes the refusal for a firewall's. That is the safe choice, and P3 allows it. But the stall rule excused a restart only until the next process ran. That had sufficed while the kernel's RST ended a session at once, before sessions could reattach. The rule now leaves a session that ends with `gateway_lost` to P3's rule, up to that rule's deadline.

| Option | Decision |
| --- | --- |
| Ignore the witnesses once another incarnation answers at the endpoint | Not built. A client of a process that is still down, or without any witness, would still wait longer than the stall rule allowed. |
| Excuse the wait until P3's deadline | Chosen. It also hides the first cause, which therefore has its own test. |

**Result.** The 15 failed histories pass the new rule. Of 15 new runs on four shared cores, 10 passed. In the other five, the recorder's timers were 0.8 to 2.6 s late, because up to four other test runs had the same cores. They had stalls of live sessions, and two had late resets. Those were not traced further.

**The rule missed a case.** A client can reach its planned abort while it waits for that verdict. Its session then ends as `aborted`, and the same wait counted as a stall of 2.06 s. The rule now covers it too, if P3's rule bounds that session's end.

**Test.** `TestSessionWithHeartbeatDatagramsIsNotAbsentAtAReset` in `client`. Its first version sent a datagram too early to count, and passed only while the process was younger than 8 s.
