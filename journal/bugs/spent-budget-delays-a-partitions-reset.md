# A spent budget of queries delays the reset on a partition's losing side

**Found by** `TestPartitionsKeepPromises`, before a release. One client's three sessions were reset 5.9 s after the partition began.

**Cause.** We repeated the test with nine such partitions in a row and a trace of each watch. One of three runs had a reset after 5.8 s. Its watch had begun with a budget that an earlier one had spent, so it asked one witness a second, and the first two were on the losing side. The first failure has no trace, so its cause is inferred.

**Fix.** A watch refills the budget once, at its first round during a suspicion. That costs up to one further query to each witness. A faster refill for the whole suspicion was rejected, because a partition without a winner would sustain it.

**What remains.** In one trace, a new gateway had named only the control nodes as witnesses, and the watch spent its budget on those before the list grew. That reset was not late.

**Test.** `client.TestSpentBudgetDelaysNoVerdictOfASuspectedGateway`.
