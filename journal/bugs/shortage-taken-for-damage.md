# A failed read of an intact replica loses confirmed writes

**Found by** the independent test of the operator's tools. One member was down while the other two confirmed writes. Both then lacked descriptors, or got `EIO`, when they opened their replicas. After the third's return they copied its older one. A single member stayed down, and asked for a backup. 0.2.0 does the same.

**Cause.** Every error but a missing permission counted as damage, and one surviving replica always sufficed.

**Fix.** A lack of descriptors or memory fails the start. Another failed system call marks the replica as unreadable. It is replaced as before if the members with data intersect every quorum, since they then have each confirmed write. Otherwise all wait for the operator.

Repeating the read a few times was rejected, because it only moves the threshold. Waiting for any damaged majority was too: those files are lost for certain, and the operator could only accept that. A member of 0.2.0 ignores the mark.

The independent test of this fix found one more path: bbolt discards the error of reading its header, and reports an invalid database. The store now reads the header first. A transient error in a later page arrives as SIGBUS and still counts as damage, unless the concurrent checksum of the file gets it too. So does an injected error that spares the first read of the header and hits bbolt's.

**Tests.** `store.TestFailedReadOfTheHeaderIsReported`, `store.TestShortageOfDescriptorsIsNoDamage`, `store.TestUnreadableMajorityLosesNoWrite` and `store.TestPlanStart`.
