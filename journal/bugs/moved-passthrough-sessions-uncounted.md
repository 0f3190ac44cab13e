# After an upgrade in place, moved `passthrough` sessions counted for no backend

**Found by** the independent test of published services.

**Symptom.** Two backends ended with 30 and 10 sessions instead of 20 each.

**Cause.** The new process found a session's service by its port, and port 443 has none.

**Fix.** For that port it uses the snapshot's tenant and service, in an index that it builds once.

**Cost.** None.

**Test.** `TestAdopterFindsTheServiceOfAClientOfTheSharedPort` in `internal/gateway/public`.
