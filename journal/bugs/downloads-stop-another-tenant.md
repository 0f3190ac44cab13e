# One tenant's downloads stop another tenant's sessions on a saturated gateway link (open)

**Found by** the independent test of the system's limits.

**Symptom.** Beside 400 downloads on a link of 50 Mbit/s, another tenant's echoes took 2 to 8 s, and its download fell from 1 MB/s to 3 kB/s.

**Cause.** The guests' windows added up to 40 times the link's queue, which stayed full and dropped 1,600 packets a second. Tenants took turns only while a path's window was full. Pacing needed 16 delayed paths, and gave each connection the same rate, whatever its tenant.

**Attempt.** [One limit for all tenants](../link-shaping.md), which the delay controls, ended this in three of three runs. It was reverted, because it stalled sessions for seconds on links without saturation.

**Test.** `load/saturated_gateway_link.py` in `test/knownbugs` is the expected failure.
