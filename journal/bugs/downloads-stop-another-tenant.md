# One tenant's downloads stopped another tenant's sessions on a saturated gateway link

**Found by** the independent test of the system's limits.

**Symptom.** Beside 400 downloads on a link of 50 Mbit/s, another tenant's echoes took 2 to 8 s, and its download fell from 1 MB/s to 3 kB/s.

**Cause.** The guests' windows added up to 40 times the link's queue, which stayed full and dropped 1,600 packets a second. Tenants took turns only while a path's window was full. Pacing needed 16 delayed paths, and gave each connection the same rate, whatever its tenant.

**Fix.** While receipts show a queue, [all tenants have one limit](../link-shaping.md) for bulk traffic, which the delay controls.

**Tests.** `path.TestTenantsShareASaturatedLinkWithoutAQueue` and `failures.TestDownloadsLeaveNoQueueOnAGatewaysLink`.
