# Downloads with failover were lost over a long route, or if there were many

**Found by** three independent tests: of the limits, of transfers and failovers, and of recorded histories.

**Symptom.** With 100 ms between the gateway and the host, one download with a backlog ended with `gateway_lost` after 33 s. At 10 ms, 123 to 320 of 320 did.

**Cause.** The gateway read 20 KB in a round trip, and discarded each answer that was later than 40 ms. All sessions shared eight such queries equally, and each attempt dropped its bytes after 8 s. Beyond 320 ms, no answer counted, nor did the grant.

**Fix.** The queries are pipelined under a congestion window, late answers count, and only 8 s without a new byte end an attempt. [failover-read.md](../failover-read.md) has the design and its figures.

**Cost.** A read holds the answers that are out of order, at most the record's size.

**Test.** `TestRecordsAreReadAtTheRateOfTheRoute`, `TestRecordIsReadDespiteLossAndAnOutage` and `TestSilentHostFailsOnlyItsOwnRecoveries` in `internal/gateway`.
