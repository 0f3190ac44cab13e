# A killed gateway loses minutes of usage

**Found by** the independent test of tenants and access: one control node's connections to a gateway were rejected, and its kill 90 s later lost all 90 s. The loss in an outage of the control plane was known from the design.

**Cause.** A collection counted as complete although a gateway had not answered, so the other control nodes skipped their turns. And the counts were only in memory.

**Fix.** Only a collection from all gateways makes the others skip. While a gateway is unreachable for all, each control node therefore writes every 15 s.

A gateway whose oldest batch has waited for 35 s saves its batches every 5 s, and so does one whose last report takes over 0.5 s. Any later incarnation with that credentials directory reports the file. The sequence numbers make that exactly-once. The file's last batch is still growing, and the store would drop the complete one after it, so a file is reported only 5 s after its owner's verdict.

The independent test of this fix found that the first collection after an outage removed the file. It confirms only the batch from before the outage, so the file now stays until the next one is confirmed too.

Sealing each saved batch would allow a report at any time, but the file would grow by a row for each tenant and interval. Saving always was rejected, because a healthy gateway need not touch its disk.

**Tests.** `policy.TestCollectionWithoutAGatewayIsNotComplete`, `policy.TestUsageOutlastsAGatewaysEndInAnOutage` and `gateway.TestUsageIsSavedOnlyWhileItIsOverdue`. The second also passed once without the SIGTERM, which takes a minute.
