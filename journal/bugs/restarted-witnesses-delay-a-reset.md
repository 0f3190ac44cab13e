# Restarted witnesses delayed a reset by a second each

**Found by** `promises.TestRestoredStoresKeepPromises`, on the first version of the [pacer](../client-congestion-control.md). No release had the bug.

**Symptom.** A gateway was killed while the control nodes restarted. Three sessions were reset after 5.13 s.

**Cause.** Probably this one, which a unit test reproduces with the same timing: a restarted node states no silence for a gateway that it has never heard. That counted as hearing the gateway, after which the client waits a second.

**Fix.** Only a witness that states a recent heartbeat causes that wait.

**Test.** `TestRestartedWitnessesDoNotDelayTheVerdict` in `client`.
