# An idle domain was listed as running after a restore

**Found by** the independent test of the operator's tools.

**Symptom.** A domain that had never run was `running` for up to 5 minutes. A suspended one that was imported again stayed `running` until its resume.

**Cause.** After a snapshot of the feed, the agent repeated only the reports of followed domains. It also gave up the report of an unregistered VM's pause, which it took for a departure.

**Fix.** It repeats the report of every domain, and that of every location on this host.

**Cost.** One call for each shut-off domain after each snapshot.

**Test.** `TestRestoredStateOfAnIdleDomain` in `test/qemu`.
