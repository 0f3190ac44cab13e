# A congestion that had ended delayed a reset

**Found by** an independent test of the [pacer](../client-congestion-control.md). No release had the bug.

**Symptom.** 24 clients had a round trip of 3.4 s for 6 s. Two of four gateways froze just after the queue had drained. Up to a third of the clients were reset after 6 to 7 s.

**Cause.** A recovered session takes no new sample, so the timeout was still over 2.5 s. A client whose first witness was the other frozen gateway waited that long before it asked the second.

**Fix.** The first retry of a watch waits at most 500 ms. The last reset came after 4.2 and 4.6 s in two runs.

**Cost.** A congested client asks one more witness in each silence. That was not measured on a saturated link.

**Limit.** If the first two witnesses are both lost, the third still waits for the timeout.

**Test.** `TestOnlyTheFirstRetryIgnoresALongTimeout` in `client`.
