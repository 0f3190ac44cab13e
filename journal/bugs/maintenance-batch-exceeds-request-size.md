# About 900 records of ended gateway processes make the store's maintenance fail at every attempt

**Found by** the independent test of the operator's tools, after 950 restarts. No address left its quarantine, and no gateway record was signed again after a replacement of the CA. `etcdserver: request is too large` was logged only at level `debug`.

**Cause.** `WriteEach` divided its work by count alone, into 1,023 writes. These records have 1.7 kB, and etcd takes 1.5 MiB.

**Fix.** A part also ends at 1 MiB. No caller depends on atomicity. Maintenance that fails for a minute logs a warning.

**Test.** `TestWriteEachDividesLargeRecordsByTheirSize`.
