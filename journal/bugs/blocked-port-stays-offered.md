# A gateway with a blocked port stays in the offers

**Found by** a review of [coverage.md](../coverage.md). It is open.

**Symptom.** A firewall between one host and a gateway's control port ends the coverage only after up to 9.5 s.

**Cause.** Only every eighth check takes that port.

**Attempt.** More frequent checks saturate slow hosts, and delay the verdict on a dead gateway. The worst of the cases of `TestVerdictInALargeFleet`, with seed 0, whose limits are 3.6 s and 40,000 messages:

| Control port in | Exchanges a second | Verdict | Messages |
| --- | --- | --- | --- |
| Every eighth check | 1.125 | 3.34 s | 19,055 |
| Every second | 1.5 | 3.55 s | 41,825 |
| Every check | 2 | 3.78 s | 60,924 |

Both were undone: sessions work without that port, and loaded hosts are more common than such a firewall. Neither would find one blocked data port sooner.

**Bound.** A block between one host and one idle port shows only in an exchange on that port. Finding it within 2.5 s on each of nine ports takes at least 3.6 exchanges a second, and 1.5 already break the verdict's limits. A data port takes one second for each event loop, so more than 9.5 s with over eight.

**Test.** `reports/blocked_control_port.py` in `test/knownbugs`.
