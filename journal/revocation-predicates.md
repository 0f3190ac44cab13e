# A revocation is a stored predicate

A dozen bugs had one form. `user revoke`, `session delete`, a suspension and `tenant delete` each searched for their targets: in the store, in the gateways' listings, or in a sample of the present state. Each search missed something, and one found another tenant's sessions. Success was inferred from the age of the gateways' reports.

Now each of them commits a record that says which sessions end. It has the retention of [a token's revocation](token-revocation.md). Every gateway compares it with its open sessions, with each arrival and with each failover. The options below that have no numbers were not built.

## What a session carries

A ticket has a `Principal`, which stays with the session in transfers and failovers. It has the time of the authorization, and 8-byte digests of the user's name, its login's address and subject, and its ancestors. The names themselves could take 8 KiB in each ticket. A digest is compared only within its tenant, so a collision gives an admin nothing that it could not do by name.

## Which sessions are earlier

A revoked user can get a new token, and a suspension ends, while gateways still hold the record.

| Option | Verdict |
| --- | --- |
| The broker's wall clock in the ticket | Skew between control nodes misses a session or ends a later one. So does a broker whose mirror is behind. |
| The last revocation that the admitting gateway has | A lagging gateway ends a session that was authorized later. A ticket from before the revocation is admitted after it. |
| The store's revision, or a counter | Both go back in a restore, and a new revocation then misses the older sessions. |
| The tenant's ID | Separates a deleted tenant from its successor, but nothing else. |
| **A clock in the store: each revocation sets it to the wall clock, or to one more than its value** | Chosen. A ticket has the value in the state that authorized it, so the order is the store's. The wall clock matters only across a rollback. |

The clock is at least the start of the store's term. Otherwise a revocation that a rollback has undone, and that gateways still hold, would refuse new tickets.

The gateway itself authorizes a published session and a conditional ticket, and gives them the latest revocation that it has. A ticket or snapshot of version 0.2.0 has no `Principal`, and gets its user's name and its start by the wall clock.

## Confirmation

| Option | Verdict |
| --- | --- |
| Wait until each gateway's reported feed time has passed the commit | Up to two intervals of 0.5 s for each command. It does not show that the gateway, or the control node that feeds it, knows the record. |
| **Call each gateway with the committed record** | Chosen. An earlier version answers `unimplemented`, and is named. The call also overtakes a stalled feed. The feed still delivers to a gateway that missed the call. |

The answer says whether the record has selected a session, which is all that `not_found` needs. The gateway remembers that, since the feed can end the session before the call arrives.

## Finding the sessions in a gateway

The gate had a count for each token, so that a revocation without sessions cost no visit of the event loops. Counts cannot answer a predicate with a time. A tenant's admin can revoke 100 times a second, and the gate's mutex serves all tenants. These are single runs of `BenchmarkRevocationOfAUserWithoutSessions`, with 58,000 sessions on three busy cores:

| Option | Time under the mutex for one revocation |
| --- | --- |
| The gate keeps each session's token and `Principal`, and makes one pass over all for any number of new revocations | 35 to 38 ms. The guess was 6 ms, and the confirmation needs a pass for each command. |
| **It also indexes the sessions by token, user and tenant** | 0.5 µs. Chosen. |

The index takes 290 bytes for each session with 100 users, and 795 if each session has a user and a token of its own. A revocation that selects all 58,000 took 44 and 62 ms.

## Bounds

A first version hashed every token of the tenant under the directory's lock, and put the names of all matching logins into one record. The control node now compares names. Each transaction stores only the names of the logins that it deletes, and those go last, so a command that is repeated after a failure still finds the user's other names.

A revocation that deletes no token needs nothing to exist, so it is refused at the tenant's 20,000 records.

## Earlier versions

A control node of 0.2.0 leaves the record out of its feed. A gateway on that feed gets it only by the call, and is named if it misses that.
