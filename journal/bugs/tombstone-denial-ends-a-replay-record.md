# A session with failover is lost if its successor dies before its first grant

**Found by** reading, after 5 of 200 sessions were lost when the new process of an upgrade in place was killed. That run was not traced or repeated.

**Cause.** The agent's fence still names the first gateway. The client's failover makes the agent ask that gateway. Its tombstone would name the dead successor in a claim, but only after its search, and denied the session until then. The denial ends the replay record.

**Fix.** A tombstone of a session with failover does not answer in the first 2 s of its search.

**Tried and rejected.** `TestFailovers` with 600 seeds refused both.

| Option | Result |
| --- | --- |
| No denial from any such tombstone | In at least 15 seeds a guest was never reset. |
| No denial during the whole search | Two of eight of those seeds remained. The search waits for a gateway that is resetting the guest, and that one waits for this denial. |

**Left.** The first gateway still denies the session if the agent asks before that gateway has the verdict. A session that opens as a pause begins has no ticket and no record until the resume; that was not attempted.

**Test.** `TestTombstoneDoesNotDenyASessionThatMayFailOver`.
