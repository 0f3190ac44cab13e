# `ssh` to a filtered port reported `gateway_lost`

**Found by** four independent tests: of the clients, of access, of upgrades and of the hosts.

**Cause.** A gateway waits 5 s for the guest's answer, and an attempt lasts 7 s. The second offer therefore timed out in the client. With early data, a ticket without an answer is final, because the guest may have the bytes. A standby connection has an even shorter wait, and may have ended unnoticed.

**Fix.** The client sends early data only on a new connection, and only if 5.5 s of the attempt remain. A refusal on a standby or fallback ticket is no longer final either: such a ticket lists the backends of its time, and a refusal has delivered nothing.

That was not enough for a VM that its host lacks. The second offer's timeout still counted as a lost gateway and restarted the connect timeout three times, so the dial took 34 s. A wait that another gateway's refusal has left too short no longer restarts it. Exempting every short wait failed `TestDialOutlastsGatewayFailuresInTurn`, where a frozen offer takes the time.

**Not chosen.** Preferring the first offer's failure would report a refusal after the bytes may have arrived.

**Cost.** `DialEarly` needs one more round trip on a standby connection, and after a setup of over 1.5 s. A refused connection of `forward` costs a request to a broker and a second SYN.

**Tests.** `TestEarlyDataDoesNotHideAnUnansweredSYN`, `TestStaleStandbyFallsBackToABroker` and `TestShortWaitForAnAnswerDoesNotRestartTheTimeout` in `client`.
