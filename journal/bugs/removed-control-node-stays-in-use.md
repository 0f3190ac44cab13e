# A removed control node of an external etcd stayed in use

**Found by** the independent test of upgrades.

**How it showed.** Gateways kept registering there and leased an address each second, clients got `unauthenticated`, and the removal needed no `--force`.

**Cause.** Only the embedded store excluded a revoked node. Nodes checked a control node's certificate only in the handshake, and only the serving node counted as running.

**Fix.** A control node that learns of its own revocation closes its store until it has new credentials. Gateways and hosts verify the certificate at each read of a response. The removal probes the node's address. A first draft asked the mesh, but control nodes exchange no heartbeats.

The same work made a node repeat a failed write of `revocations.json` every 5 s. That has no test.

**Test.** `control.TestRemovedControlNodeOfAnExternalStoreServesNothing` and `TestNodeLeavesAControlNodeThatItKnowsAsRemoved`.
