# Busy sessions outlived their gateway's verdict on a partition's losing side

**Found by** the independent review of test changes. `promises.TestPartitionsKeepPromises` gave a session whose gateway and VM were both on a losing side until 2 s after the partition's end. Without that exception, it had resets after 5.7 and 5.9 s.

**Symptom.** Such a session lasted as long as the partition, although idle ones of the same gateway were reset after 3 s. The gateway counts as crashed, and its sessions must end within 5 s.

**Cause.** A client asks for a verdict only after a silence, and a gateway that may be suspected only withheld its heartbeats. It still reached the VM's host, so data and credit kept the session from being silent.

**Fix.** Such a gateway starts each write to a client with a Suspected frame. The client asks the witnesses until 3 s after the last one, whatever else arrives. Only a verdict ends the session, and the gateway then resets the guest.

**Not chosen.**

- Stopping the relay, or ending the gateway: the unheard nodes may just be down, and the sessions must then continue.
- A Suspected frame on the heartbeat timer: released clients take any frame for a heartbeat, so their idle sessions would never ask. Beside other frames it changes nothing for them.

**Cost.** While a gateway may be suspected, each write has 4 more bytes, and busy clients send the queries that idle ones already did. Both ends must be upgraded; an earlier client's busy session still lasts until the partition ends.

**Tests.** `failures.TestLosingSideOfAPartitionResetsBusySessions` had no reset within 10 s before, and has them after 3.2 to 3.5 s.
