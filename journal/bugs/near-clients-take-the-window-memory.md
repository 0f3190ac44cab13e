# Idle near clients take the memory of distant uploads

**Found by** the independent test of the larger window for near published clients, before its release.

**Symptom.** With `--memory-mib=1024`, 300 near clients each uploaded 2 MiB and stayed connected. An upload at a round trip of 40 ms then got 1.5 MB/s instead of 11.

**Cause.** A near client's window now grows with its backlog, which only saves CPU time. TCP cannot revoke a window, so each idle one kept 1 MiB reserved.

**Fix.** A backlog grows a window only while all windows together hold less than an eighth of their budget. Later near clients keep 64 KiB, as before.

**Tests.** `clientleg.TestWindowCoversTheBacklogOfANearClient`.
