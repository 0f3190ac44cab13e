# A reset takes 5.2 s at a round trip of 0.9 s

**Found by** comparing the [client's congestion control](../client-congestion-control.md) with 0.2.0.

**Cause.** The verdict arrives about 3.3 s and one round trip after the crash. The client then asked the same witness whether the gateway had begun a transfer, which took a second round trip. 0.2.0 gave up on that answer after 500 ms, and so lost sessions that had moved.

**Fix.** The answer with the verdict states `is_transfer_count_final`, by the same rule as the search's `is_below_transfer_limit`. Where one witness's denial would end the search, it ends the session. A witness of 0.2.0 and a broker's TLS port do not set the field, and the client then searches as before.

**Tests.** `TestResetOnASlowRouteNeedsNoSearch` (5.1 s at 0.9 s and 6.1 s at 1.3 s without the fix), `TestSilenceEndsNoSessionAfterANewTransfer`, and the witness's cases in `internal/cluster/mesh/transfer_count_test.go`.
