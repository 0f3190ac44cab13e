# After an outage of the clients' network, the fleet's links stayed saturated

**Found by** the independent test of the system's limits, and before that in runs on many machines.

**Symptom.** 760 users needed half of the packet rate of four gateways' links. After an outage of 5 s, 750 sessions still stalled a minute later. 300 users behind one uplink with 18 times their load needed 36 to over 60 s.

**Cause.** A silent client sent about ten datagrams a second without backoff, and discarded answers after 1 s. So in a queue only TCP was answered, which lifted the budget for TCP queries. That budget also ended with each watch.

**Fix.** The [pacer](../client-congestion-control.md). The two cases now take 8 to 9 s and 2.5 s.

**Cost.** See that page.

**Test.** `TestSendRateDoesNotRiseAsAnswersGetLater`, `TestSilencesShareOneBudget` and `TestVerdictArrivesInALateDatagram` in `client`.
