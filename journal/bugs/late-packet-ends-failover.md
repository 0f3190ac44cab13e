# One late packet ended a session's failover for good

**Found by** the independent test of the core. 0.2.0 has it too.

**Symptom.** The underlay repeated one packet of a gateway after its session had carried 25 MiB more, which took 0.2 s. The session continued. When the gateway crashed 10 s later, it ended with `gateway_lost: ... the VM's host has no record of the session`.

**Cause.** The agent takes a marked segment whose numbers are over 20 MiB from its record for another connection's, and starts an incomplete record. Only a claim completes that, and a holder that has had its grant claims again only at the next resume or restart of the agent.

**Fix.** Replacing the record of a verified fence opens an inquiry, which repeats until the holder claims or denies the session. Gateways of 0.2.0 answer that query too. The tester's script lost the session before the change and failed over after it, in one run each.

| Option | Result |
| --- | --- |
| Keep a complete record while its fence is verified | Not built. It would also keep the bytes, but the record may be the outdated one: a late claim can create it, and it would then ignore every current segment and still grant a failover. |
| Ask the holder (chosen) | No record is trusted that was not trusted before. An outdated claim's record is replaced by the next segment, which asks again. |

**What remains.** The replaced record's bytes are gone. A crash before the claim, or before the client has read those bytes, ends the session with `gateway_lost`. Keeping them needs a record that holds bytes without granting a failover, and a proof that the next claim is for the same stream. That was not built.

**Tests.** `TestLateSegmentAsksTheHolderForAClaim` and `TestKnownBugLateSegmentDiscardsUnconfirmedBytes` in `internal/host/datapath/conntrack`.
