# One tenant's health checks used up a gateway's ports

**Found by** the independent test of access.

**How it showed.** With 256 services of 260 paused backends, every other tenant's dial failed with "no free TCP port".

**Cause.** Each open health check has one of the 64,512 ports, and waits for a paused VM. Checks pass no admission, and had no limit.

**Fix.** At most 4,096 checks are open, which is less than the ports that sessions leave. A tenant may have as many as then remain free. A refused check stays due.

**Cost.** A tenant with over 2,048 checks that wait gets its other checks later.

**Test.** `public.TestHealthChecksLeaveThePortsToSessions`.
