# Further seeds of the transfers and failovers

## The question

One seed of `TestFailovers` had failed on an intermediate commit. Was that the checker or the protocol?

## The deterministic simulation

Of 5,000 seeds from 100,000 on, seven failed in `TestFailovers` and two in `TestTransfers`. Seed 103269 was [a bug](bugs/late-successor-takes-a-recovered-session.md). The others were gaps of the checker. 103213 and 104177 were not traced, and pass with the first change.

| Seeds | Violation | What had happened | Change of the checker |
| --- | --- | --- | --- |
| 101399, 102182, 103213, 104177 | A session returns to an earlier term | Every gateway that knew the last term had died, and the agent had lost its record. A tombstone found no holder and reset the guest, at the only term that it could know. | Such a claim is allowed if it is for a reset, the agent has no verified fence, the last holder is dead, and no live gateway has the session. |
| 101671, 104002 | A guest is reset before the failover's timeout | The holder had ended the session itself, its RST was lost, and it died within 50 ms of its denial. The checker noticed a denial only at its next poll. | A session that its holder has ended has no right to a failover. |
| 104083 | A claim takes a later session's connection | The holder had ended that later session, and its RST was lost. An old tombstone then claimed the socket in order to reset it. | A claim for a reset may take the socket of a session that has ended. |
| 102099 | The guest receives an earlier holder's packet | The last holder's successor had died without a grant, all gateways had denied the session, and late packets of its first gateway arrived. Without a fence, the agent cannot tell those from a new session's. | They are allowed if no live gateway has the session, the agent has the verdicts of those that had it, and no failover can follow. |

No change of the checker draws a random number, so each seed keeps its events.

About 2,000 further seeds of `TestFailovers` found [a second bug](bugs/tombstone-and-holder-wait-for-each-other.md), and the remainder of the first.

## Real processes

That simulation has no client, no TCP and no stream states. `failover.TestPairsOfEvents` covers those: it opens idle, active, half-closed and blocked sessions, with and without failover, and draws two events and their delay. The events are a kill, a freeze or SIGTERM of the holder or of a successor, a migration, an aborted one, and an agent's restart. `-first-seed` and `-seeds` select the runs.

210 of 211 seeds passed. The other was the test's error: it did not expect a second SIGTERM to end sessions.
