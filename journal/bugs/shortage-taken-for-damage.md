# A failed read of an intact replica loses confirmed writes

**Found by** the independent test of the operator's tools. One member was down while the other two confirmed writes. Both then lacked descriptors, or got `EIO`, when they opened their replicas. After the third's return they copied its older one. A single member stayed down, and asked for a backup. 0.2.0 does the same.

**Cause.** Every error but a missing permission counted as damage, and one surviving replica always sufficed.

**Fix.** A lack of descriptors or memory fails the start. Another failed system call marks the replica as unreadable. It is replaced as before if the members with data intersect every quorum, since they then have each confirmed write. Otherwise all wait for the operator.

Repeating the read a few times was rejected, because it only moves the threshold. Waiting for any damaged majority was too: those files are lost for certain, and the operator could only accept that. A member of 0.2.0 ignores the mark.

The independent tests of this fix found two more paths. bbolt discards the error of reading its header, and reports an invalid database. Reading the header first only moved that to the second read. An error in a later page arrives as SIGBUS, and a lock that another process holds as a timeout.

Listing such paths cannot end, so the rule is now that only bytes which were read successfully can be damaged. If the check of the mapped file fails for any reason, the store copies the file into memory with plain reads, whose errors it sees, and checks the copy. That costs the database's size in memory, only after a failure. The same mistake was in two more places: etcd's reader of the log panics with the error of `fstat`, which became text, and its search for a pending snapshot takes a failed `stat` for a missing file.

**Tests.** `store.TestFailureOfTheMappedReadIsNoDamage`, `store.TestPanicKeepsTheErrorOfASystemCall`, `store.TestFailedReadOfTheHeaderIsReported`, `store.TestShortageOfDescriptorsIsNoDamage`, `store.TestUnreadableMajorityLosesNoWrite` and `store.TestPlanStart`.
