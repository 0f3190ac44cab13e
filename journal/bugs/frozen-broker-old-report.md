# A frozen broker took an old report for a new one

**Found by** the independent check of clients' histories.

**Symptom.** A broker was frozen for 4 s, and a gateway froze meanwhile. The broker then offered that gateway until 6.4 s after its freeze, instead of 3 s.

**Cause.** The broker dated a report by the time at which it read it. The report had waited in its socket. A listener's probe was dated by its end in the same way.

**Fix.** Each response carries the broker's monotonic clock. The gateway returns it with the time that has passed since, which is a lower bound for the time of the report. A probe counts from its start.

**Rejected.** Deriving the age from the gateway's uptime alone. That needs an allowance for drift, and a gateway whose machine was suspended would look late until the allowance had made up for it.

**Cost.** Two fields. A gateway of an earlier version sends no such time, and its reports are dated as before.

**Test.** `TestReportAgesWhileTheBrokerIsFrozen`.
