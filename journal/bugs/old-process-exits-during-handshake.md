# A replaced process reset a client of port 443 at its exit

**Found by** the independent test of published services.

**Symptom.** In 5 of 110 reloads, a client that connected while both processes accepted got a RST 0.3 s later.

**Cause.** The process exited once its backups' log was empty. That log lacks a connection whose SYN the other process has released.

**Fix.** It also counts each accepted connection of that port until its close or admission, and then checks its sessions again. 189 reloads reset no client.

**Cost.** The old process may run for one handshake timeout longer.

**Test.** `TestSuspendedServerIsNotEmptyWithAnUnlistedHandshake` in `internal/gateway/public`.
