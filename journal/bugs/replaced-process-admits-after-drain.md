# A replaced process started sessions after a drain had returned

**Found by** the independent test of the core.

**Symptom.** Clients connected to port 443 before a reload and a drain, and sent their ClientHello afterwards. 9 to 12 of 40 got a session.

**Cause.** The gate ignored every kind of drain in a replaced process, not only that process's own.

**Fix.** The operator's drain always refuses.

**Test.** `TestReplacedGateObeysTheOperatorsDrain` in `internal/gateway`.
