# A failover waits 8 s at a gateway that does not reach the VM's host

**Found by** the independent test of mobility: 6 to 11 of 30 sessions stalled for 12 s, although three other gateways could take them.

**Cause.** The successor kept the client with Deferred frames until its own queries had timed out.

**Fix.** It defers the failover at once if the host of a running VM does not answer its heartbeats. It does not check again during the read, where an outage must not discard progress.

**Remains.** The client tries one gateway at a time, so it still waits for one that was lost at the same time as its own.

**Test.** `TestSuccessorWithoutTheHostDefersAtOnce`.
