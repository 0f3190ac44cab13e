# Ending a deleted token's sessions

After `token delete`, the user's shells stayed open, and OpenSSH's `ControlMaster` opened new ones inside them. The documented remedy listed sessions by user name, which for an operator matched every tenant's user of that name.

[revocation-predicates.md](revocation-predicates.md) extends this to users, sessions and tenants, and adds the gateways' confirmation.

## Options

| Option | Verdict |
| --- | --- |
| The control node calls every gateway once | Misses a gateway that is cut off, and a ticket that is presented after the call |
| A gateway ends the sessions whose token has no access digest in the feed | No new record. But absence has other causes: expiry, a restore, and a ticket that overtakes the feed. It cannot express `--keep-sessions` either. |
| A tombstone for a fixed hour, as for VMs | A gateway that still hears its hosts gets no verdict, and can be cut off for longer |
| A tombstone forever | Unbounded |
| Gateways report the tokens that have sessions | Up to 60,000 names in a report that is sent twice a second |
| **A revocation record, kept until every live gateway's feed has passed it** | Chosen. It needs no new acknowledgment, since each report has the feed's lag. |

The record stays at least a minute, which outlasts the last ticket: 5 s of a broker without quorum, and 15 s of validity. A control node without a report from some live gateway removes nothing.

Tickets carry the token's name, and the gate counts sessions by token. Every 250 ms, the gateway resets the sessions of the revoked tokens whose count is not zero. A session is counted under the same mutex that refuses revoked tickets, so one that has not reached its event loop yet is found in a later round. A token without sessions costs no visit of the loops.

These are single runs with three control nodes on loopback:

| Case | The client's reset |
| --- | --- |
| No fault | 0.25 s after the start of the command |
| The gateway is frozen for 2 s | 0.3 s after it continues |
| Each control node frozen in turn | 0.2, 2.7 and 4.1 s after the command. The feed's silence timeout is 4 s. |
| The gateway is cut off from the control plane for 80 s after the deletion | 0.4 s after the cut ends |

## Bounding the records

The first version charged a revocation to the tenant's 8 MiB quota, on the guess that it is smaller than its token and so harmless. An existing test showed the fault: a tenant at its quota deleted a token, and still could not create one. Revocations now have their own count. At 20,000, the tenant can create no token, and can still delete every one.

## Tokens that a token created

They are listed and not deleted, since a leaving admin has usually created the colleagues' tokens. Each token stores only its direct creator. Storing all ancestors would grow with each replacement of a token by its successor, and rewriting the children at a deletion is an unbounded transaction. So the list does not reach past a token that was deleted earlier. That deletion has listed its own, and the stored `creator_user` outlasts it.

## Tenants

`tenant delete` writes the same records. It has no `--keep-sessions`: a tenant can be deleted only without VMs, whose deletion has already reset their sessions.

Tenants also got IDs, so that `forward` does not follow one that is created again. A stored tenant without an ID gets a hash of its name, which needs no migration and survives a rollback of the programs. Leaving it empty would not tell an old tenant from an old broker. The broker refuses a wrong ID, so the other tenant's guest sees no connection.
