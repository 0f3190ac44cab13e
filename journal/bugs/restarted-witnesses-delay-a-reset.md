# Restarted witnesses delayed a reset by a second each

**Found by** `promises.TestRestoredStoresKeepPromises`, on the first version of the [pacer](../client-congestion-control.md). No release had the bug.

**Symptom.** A gateway was killed while the control nodes restarted. Three sessions were reset after 5.13 s.

**Cause.** Probably this one, which a unit test reproduces with the same timing: a restarted node states no silence for a gateway that it has never heard. That counted as hearing the gateway, after which the client waits a second.

**Fix.** Only a witness that states a recent heartbeat causes that wait.

**Test.** `TestRestartedWitnessesDoNotDelayTheVerdict` in `client`.

## A second cause

With that fix, the same fault gave 5.09 s in the next run, and a third run with a trace did not meet it. By reading: the restarted gateway binds its port at once, but answers only when the control plane is back, 2.7 s later. The answers to the waiting polls then counted as a queue of 2.7 s, and the search's next round waited for twice that.

A queue also delays later requests, whereas such a node answers the newest promptly. So the witnesses' rounds, the searches and the hedges now follow the latency of the newest request that has an answer. `TestBacklogOfOneNodeDoesNotCountAsAQueue` checks that.
