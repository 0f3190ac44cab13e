# A session with failover is lost if its successor dies before its first grant

**Found by** reading, after 5 of 200 sessions were lost when the new process of an upgrade in place was killed. That run was not traced.

**Cause.** The agent's fence still names the first gateway. The client's failover makes the agent ask that gateway. Its tombstone would name the dead successor in a claim, but only after its search, and denied the session until then. The denial ends the replay record.

**Fix.** A tombstone of a session with failover does not answer in the first 2 s of its search.

**Tried and rejected.** `TestFailovers` with 600 seeds refused both.

| Option | Result |
| --- | --- |
| No denial from any such tombstone | In at least 15 seeds a guest was never reset. |
| No denial during the whole search | Two of eight of those seeds remained. The search waits for a gateway that is resetting the guest, and that one waits for this denial. |

**Repeated.** With 200 sessions and a kill at the first adoption, 0.2.0 lost sessions in 3 of 6 runs. This version lost none in 18, of which 6 had a delay of 20 ms and 6 a loss of 10%.

**Left.** The first gateway still denies the session if its search waits 2 s for a silent gateway. Before it has the verdict, its transfer is unacknowledged, and it gives no answer. [A session that opens as a pause begins](session-opens-as-a-pause-begins.md) has no ticket and no record until the resume.

**Test.** `TestTombstoneDoesNotDenyASessionThatMayFailOver`, and `inplace.TestSessionsFailOverIfTheNewProcessIsKilledAmidTheTransfers`.
