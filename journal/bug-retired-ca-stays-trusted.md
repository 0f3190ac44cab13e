# Nodes of a retired CA stayed trusted

**Found by** the independent test of upgrades.

**How it showed.** 20 s after `ca retire`, a host and a gateway with only first-CA certificates still carried sessions.

**Cause.** Peers verify a registration once, and then use the keys that they agreed. Control nodes also signed every gateway's registration again, whatever its own certificate.

**Fix.** A control node revokes a stored certificate whose CA a stored rotation lists before its own, if the node has not replaced it in 15 s with quorum. The existing revocation then stops a host's traffic and issues a gateway's verdict. A gateway's record now has the newest certificate of its reports.

**Considered.** Evicting peers from each mesh needs no write, but leaves nobody to issue the gateway's verdict. Revoking every certificate of an unknown CA would let a control node with outdated files revoke the fleet, given an external etcd. No delay would break a rotation, since a renewed gateway's connections date from the first CA until the retirement.

**Cost.** A gateway that reaches no control node from before the retirement until 15 s after it is revoked although it has new credentials. A gateway that has never reported to this version has no stored certificate.

**Test.** `controlplane.TestRetiredCAExcludesOnlyTheNodesWithoutANewCertificate`.
