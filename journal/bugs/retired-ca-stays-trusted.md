# Nodes of a retired CA stayed trusted

**Found by** the independent test of upgrades.

**How it showed.** 20 s after `ca retire`, a host and a gateway with only first-CA certificates still carried sessions.

**Cause.** Peers verify a registration once, and then use the keys that they agreed. Control nodes also signed every gateway's registration again, whatever its own certificate.

**Fix.** A control node revokes a stored certificate whose CA a stored rotation lists before its own, if the node has not replaced it in 15 s with quorum. The existing revocation then stops a host's traffic and issues a gateway's verdict. A gateway's record now has the newest certificate of its reports.

**Considered.** Evicting peers from each mesh needs no write, but leaves nobody to issue the gateway's verdict. Revoking every certificate of an unknown CA would let a control node with outdated files revoke the fleet, given an external etcd. No delay would break a rotation, since a renewed gateway's connections date from the first CA until the retirement.

**Regressions of the first version,** found by the independent test of this fix. A renewed gateway that was cut off from the control plane at the retirement was revoked, because its connection still had the first certificate. So was one that reconnected late after a restore from before the replacement. A control node now closes a report's connection if its certificate has another issuer than its own, which also works for gateways of earlier releases, and a stored certificate counts only if the gateway has presented it to this process. `controlplane.TestRenewedGatewayKeepsItsSessionsWithoutTheControlPlane` shows both. A gateway that an earlier release had registered got no verdict, because its record lacked the certificate's issue time; the stored certificate now supplies that.

**Cost.** A gateway is revoked if it has reached no control node from before its renewal until 15 s after the retirement. If every control node restarts between a gateway's last report and its revocation, it stays trusted until `node remove`.

**Test.** `controlplane.TestRetiredCAExcludesOnlyTheNodesWithoutANewCertificate`.
