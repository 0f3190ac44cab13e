# A gateway without the control plane kept admitting published clients

**Found by** the independent test of the clients.

**Symptom.** For 20 s after its partition, a gateway admitted the clients that `unpublish` or a narrower `--allow` had excluded. Brokered sessions stop after 3 s.

**Cause.** Published ports close only when the feed is 20 s behind.

**Failed attempt.** They closed after 3 s without contact. But a gateway needs longer than that to replace a frozen control node. In five of six freezes of one of three nodes, it refused its clients for over 1 s, and before the change in none. That is the more common fault, so the change was not kept. A fix needs a faster failover first.

**Fix.** Every control node confirms the publications in its reply to a report, which needs no failover: [publication-authority.md](../publication-authority.md).

**Tests.** `TestCutOffGatewayStopsAdmitting`, `TestPortsStayOpenWhileOneControlNodeIsUnreachable`.
