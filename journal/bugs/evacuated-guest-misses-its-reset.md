# A guest that leaves a host whose agent is down is not reset after a second migration

**Found by** the independent test of the hosts.

**Symptom.** Host A's agent is down, a gateway is killed, and the domain migrates to B and then to C. A's agent returns with its state file. The guest still has the dead gateway's connection 70 s later.

**Cause.** A sent its saved connections to C three times and forgot them. C refused them, because it took connections only from the source of its offer.

**Fix.** A host accepts connections from any host that names the domain's run, and confirms each part while it runs the VM. The former host keeps the domain's record, and repeats the unconfirmed parts toward the VM's present host, for up to an hour. That also covers lost datagrams, a full queue, and a further migration during the delivery.

The first idea was to accept any host of the VM's chain. But a placement replaces the earlier grants, so a chain may lack A. The run's ID already entitles a host to a grant.

**Cost.** `DomainConnections` has three new fields. An agent of 0.2.0 confirms nothing, so it gets the list once a second for 5 minutes, and then every 10 s until the hour ends.

**What remains.** The guest is not reset before A's agent returns, and a plain QEMU source that returns after the migration sends nothing.

**Tests.** `TestGatewayLossBeforeSeveralMigrations` and `TestDeliveryRepeatsOnlyUnconfirmedParts`.
