# A replaced ingress range ended sessions, and put their bytes on the bridge

**Found by** the independent test of upgrades.

**Symptom.** The agents were restarted with a new `ingress-range` while the gateways still had addresses of the old one. The replies of QEMU guests went to the provider's bridge, and their sessions ended with `host_timeout`.

**Cause.** The filters covered only the configured ranges, but a gateway keeps its lease.

**Fix.** The filters also cover each known gateway's address, until 10 minutes after its verdict. Until the first snapshot of the feed, an agent keeps the prefixes of the filters that it finds, because its state file may be lost. New filters are added before old ones are deleted, so a restart no longer has a moment without any.

**Cost.** Two filters on each TAP device for each gateway outside the ranges.

**Test.** `TestReplacedIngressRange` in `test/qemu`.
