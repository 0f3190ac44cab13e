# A restore skipped an ingress address's quarantine

**Found by** the independent test of the store.

**Symptom.** A gateway process started after the backup and died before the restore. Its successor had its address 17 s later instead of 15 min.

**Cause.** Control nodes adopted only the gateways that others still heard, and dropped a verdict on an unknown incarnation.

**Fix.** The first rounds of discovery also ask for the verdicts of the last quarantine period. After each listing of the store, a control node stores an unlisted record for each unknown one, which holds the address for a whole quarantine. Leases wait for those rounds after a restore, and now also with a single member or an external etcd, whose disk may be old.

**Cost.** Such a control node leases no address in its first 1.5 s. A process that has no verdict and that nobody hears is still not adopted.

**Test.** `TestRollbackKeepsTheQuarantineOfALaterIngressAddress`.
