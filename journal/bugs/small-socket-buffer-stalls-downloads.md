# A gateway's small socket buffer stalled many downloads

**Found by** a [measurement of the guests' rate limits](../guest-rate-limits.md#ordinary-load). Still open.

**Cause, by reading.** Without `CAP_NET_ADMIN`, `net.core.rmem_max` limits the tunnel socket, by default to 416 KiB. The windows of a path and of a VM shrink only when a queue delays packets, and that buffer overflows before it delays them. The guests then back off their timers.

**Attempt.** We ran `many_downloads` twice with each build, on five cores.

| Buffer of 416 KiB | Other load on the cores | Longest gap, s | Longest wait of the same VM's shells, s |
| --- | --- | --- | --- |
| Nowhere | Two test clusters | 0.8, 1.7 | 0.7, 1.0 |
| Gateway and agents | Two test clusters | 3.8, 5.3 | 0.7, 1.1 |
| Gateway | None | 0.8, 1.4 | 0.2, 0.3 |
| Gateway, with each VM's window limited to 208 KiB | None | 0.5, 1.0 | 1.2, 1.4 |

The limit was not kept. It delays the VM's interactive sessions, and would cap a long route at 208 KiB for each round trip. A window that shrinks at each overflow was not tried, because one guest's flood would then shrink every tenant's.

The stall exceeded 2 s only with shared cores and small buffers at the agents too, which always have that capability. So the bug has no expected failure.
