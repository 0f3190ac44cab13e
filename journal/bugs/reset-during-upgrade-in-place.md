# A connection reset during an upgrade in place ended sessions that the new process had

**Found by** the independent check of recorded histories.

**Symptom.** 3 to 15 of 20 clients got `gateway_lost` within 0.2 s, although the new process had their sessions.

**Cause.** Both processes read the client port's UDP socket until the finish. A client whose poll reached the other process saw another witness at its gateway's endpoint, which it takes for proof of a restart.

**Fix.** Until the finish, each process answers a query about the other in that one's name, while it hears it. The client then attaches at the shared port, where the new process has the session or waits for it.

**Rejected.** The old process could stop reading at the handover. Then every poll about it would get the new one's answer, and a session that has not moved yet could end by the witnesses' count of transfers.

**Cost.** If one of the two crashes meanwhile, its clients learn that up to 2.5 s later, still before the verdict. The old process needs the fix, so an upgrade from 0.2.0 has the bug once more for clients of 0.2.0.

**Test.** `TestSharedPortAnswersForBothProcessesUntilTheFinish` in `test/inplace`.
