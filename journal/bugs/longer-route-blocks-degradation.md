# After the round trip of all routes had grown, loss degraded no gateway for minutes

**Found by** the independent test of the rule for [links that are saturated together](saturated-survivors-transfer-onto-each-other.md).

**Symptom.** The round trip to all hosts grew by 140 ms, without load. One gateway then lost 20% of its packets, and was not degraded in 70 s. Without the step, that took 3.8 s.

**Cause.** The base delay followed a longer route by 1/512 a second. Until then, every gateway took the route for a queue, and no peer counted in a comparison.

**Fix.** A delay that varies by at most a sixteenth for 3 s, without a lost probe, becomes the base at once. A standing queue can look like that too. But it causes loss only if it grows again, and then exceeds the new base. That holds only 100 ms below the probes' timeout, so the rule ends at 400 ms. The tester's script now shows the degradation after 3.6 s.

If the loss begins with the step, only the peers take the new base. The gateway is then degraded when their memory of a saturation ends, after the documented minute.

**Not built.** A reset of the base after a minute of saturation would have left two minutes. A comparison with the peers' delays needs a new field in the heartbeats.

**Tests.** `health.TestLongerRouteExcusesNoRandomLoss`. `TestLevelQueueThatGrowsAgainIsNoLongerRoute` guards the limit of 400 ms.
