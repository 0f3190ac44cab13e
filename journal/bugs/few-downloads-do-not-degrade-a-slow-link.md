# A few downloads on a link that had become slow did not degrade its gateway

**Found by** the measurements of [the link's shaping](../link-shaping.md).

**Symptom.** Four downloads on a link of 500 packets a second took 27, 10 and 48 s, and did not move in the last run.

**Cause.** A trace of the probes showed a queue of 120 to 450 ms almost throughout, but loss only for a second or two at a time. The guests' BBR adapts to the link. Earlier versions probably had enough loss only because they repeated their ACKs into that queue.

**An attempt, undone (c7e885b8).** A queue that lasts for 3 s was a symptom too, if the peers have had none, and the gateway's traffic is too little to saturate a working link. A level delay has become the base by then, so a longer route is none. The downloads then took 7.7 to 9.5 s in five runs.

Its independent test found healthy gateways degraded: with one near host and the others 150 ms away, in 2 of 5 runs without any fault. The prober has one base delay for all targets, so the far routes look like a queue whenever no probe reaches the near host. A base for each target is the next thing to try.

**Not built.** A burst of probes as a test of the link's rate: senders with a window leave it room, so it causes no loss.

**Test.** The bug is open: `health.TestKnownBugQueueWithoutLossDegradesNoGateway`.
