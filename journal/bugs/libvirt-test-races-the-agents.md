# TestLibvirt raced the agents

**Found by** the search for intermittent failures, with delays inserted into the agent.

| Delay | Failure | Cause | The test now waits for |
| --- | --- | --- | --- |
| 600 ms before an arrival's first offer | The source announces no pause | The next migration has begun, and uses the spare grant. [An earlier change](hung-neighbors-stall-migration.md) lost that race once. | The offer |
| 250 ms for each file | The same | Each agent waits up to 100 ms for its file, and a migration of this guest takes about 200 ms | The source's record of the destination, with a throttled copy |
| The same | The VM stays `paused` after its stop | The agent was killed before it had saved the stop, and had neither saved nor reported the arrival. That is [a known issue](end-after-unsaved-arrival.md). | The saved stop |

No limit or assertion has changed. A further step keeps the peer-to-peer and the suspended migration at full speed, and checks their sessions.

The other tests of `test/qemu` passed with each delay.
