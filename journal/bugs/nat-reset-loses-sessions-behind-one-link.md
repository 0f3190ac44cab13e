# A NAT's reset lost a third of the sessions behind one link

**Found by** the independent test of the system's limits.

**Symptom.** The connections of 1,000 users behind 10 Mbit/s were reset. Their handshakes needed 3.2 s of the link. They offered 84 Mbit/s, and 329 sessions ended with `client_timeout`.

**Cause.** After a reset, each client polled four times a second over UDP and TCP without a budget, also during its handshake, and asked the witnesses from 400 ms on.

**Fix.** A reset draws one poll over TCP, and a datagram only after a refusal or 1 s. No poll runs beside an attempt. The witnesses are asked after a refusal, or 2.5 s after the gateway's last input or first answer, since no verdict can be older. All sessions continue within 2.6 to 3.1 s.

**Cost.** A killed gateway's refusal counts one round trip later. Its reset still waits for a witness's missed heartbeat.

**Test.** `TestSendRateDoesNotRiseAsAnswersGetLater` in `client` covers the polls and reattachments. No test in the repository limits a link during a reset.
