# A gateway that had restarted often could not be revoked

**Found by** the independent test of the store.

**Symptom.** With over 1,024 recorded incarnations, or 128 in an external etcd, `node remove --force` always failed with "too many operations in txn request".

**Cause.** The revocation's transaction rewrote every incarnation's record.

**Fix.** The first transaction holds the revocation and up to 100 incarnations, live ones first. Further transactions take the rest.

**Cost.** Such a removal is not atomic. If it is interrupted, it fails with `deadline_exceeded` and can be repeated.

**Test.** `TestGatewayWithManyIncarnationsIsRemoved`.
