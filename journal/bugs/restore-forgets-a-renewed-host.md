# After a restore, another tenant gets the VNI of a running VM

**Found by** the independent test of the operator's tools. The backup preceded a replacement of the CA, and a host did not reach the restored store for 15 s. `host list` then lacked that host, and `overlay create` allocated the VNI of its VM.

**Cause.** The restored record had the host's certificate of the retired CA, so the control node removed the host. Allocations wait only for the hosts that have a record.

**Fix.** While the store awaits the hosts' reports, a retirement revokes the certificate and keeps the record. The revocation does not apply to the later certificate. Skipping the retirement was rejected: a host that really has only the old certificate never reports, so it would never be revoked.

**Test.** `controlplane.TestRestoreFromBeforeAReplacementOfTheCAAwaitsACutOffHost`.
