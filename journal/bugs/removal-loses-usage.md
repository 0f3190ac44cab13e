# `node remove` of a drained gateway lost its last usage

**Found by** the independent test of the operator's procedures. 0.2.0 has it too.

**How it showed.** After `gateway drain --wait --transfer` and `node remove` of the still running gateway, `usage` fell from 9 sessions and 4,480,001 bytes to 3 and 1,410,001.

**Cause.** The store gets the counts every 15 s, and from a gateway that exits. The removal revoked the gateway's certificate first, so its last report was refused.

**Fix.** Without `--force`, the removal first collects and stores the usage of the gateway's drained processes. It takes two rounds, because a gateway seals its current counts only once the store has its previous batch. A gateway that does not answer within 1 s in total is removed anyway, with a warning in the log. A dead one is not asked.

**Rejected.** One round that also stores the unsealed counts would use up their sequence number. If the removal were then refused, the gateway would seal more counts under that number, and the store would drop them.

**Cost.** A drained gateway that has just hung delays its removal by 1 s. `--force` asks nothing, so that a compromised gateway cannot delay it at all, and loses the last counts as a kill does.

**Test.** `control.TestRemovalStoresTheUsageOfADrainedGateway` and `control.TestHungDrainedGatewayIsRemoved`.
