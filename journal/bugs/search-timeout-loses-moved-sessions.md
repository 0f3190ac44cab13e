# Moved sessions were lost at a round trip of 300 ms

**Found by** a run with 300,000 sessions, which lost 186, and repeated by the independent test of the system's limits.

**Symptom.** A gateway transferred its sessions while their clients were offline, and then its machine was lost. All 50 ended with `gateway_lost`, although the successors had them.

**Cause.** After the verdict, the search had a fixed 500 ms, and it needs two round trips.

**Fix.** The answers to verdict and session queries state the highest count of transfers that the node has received from the holder. If that exceeds the count that the session knows, only the denial of every gateway ends it. Otherwise the search has about four times the measured latency, which also covers the witnesses of 0.2.0.

| Option | Judgment |
| --- | --- |
| Only a longer timeout | A successor that is silent for longer still loses the session. |
| Always wait for every gateway | A gateway that one client cannot reach would prevent its resets after every crash that needs a full search. |
| Take a list instead of `is_below_transfer_limit` for a transfer | A witness also gives a list if its count is too old, or the client asks for a full search. |
| The count itself, with the verdict | Chosen. It needs no further answer. |

**Cost.** After a crash during a drain, a client that cannot reach some live gateway waits for it, with a warning, instead of being reset within 5 s. On a saturated link, such resets took up to 17 s.

**Open.** A broker's TLS answer has no count. A client that gets the verdict only there, and no answer to its search, still ends the session at the timeout.

**Test.** `TestSilenceEndsNoSessionAfterANewTransfer` and `TestSearchAfterACrashFindsTheSessionOnASlowNetwork` in `client`.
