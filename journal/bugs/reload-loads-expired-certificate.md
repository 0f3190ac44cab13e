# A reload served a certificate that the running process had refused

**Found by** the independent test of published services.

**Symptom.** With an expired certificate in the files, a reload succeeded, and every service with `terminate` then failed.

**Cause.** Only a process that has a valid certificate refuses one that is not valid, and a new process has none.

**Fix.** The offer says whether the old process has a valid certificate. If so, the new one fails at once unless it has one too, or has no `public-cert-file`.

**Cost.** An old process of 0.2.0 does not say so.

**Test.** `TestUpgradeInPlaceIsRefusedWithAnExpiredCertificate` in `test/published`.
