# One admission pipeline, and rules in tokens

## Problem

A gateway had three ways in, each with its own entry to the gate. Published services and transfers fabricated a `Ticket` for it, and a reattachment asked nothing. Suspension and limits would have been written four times, and failover would add a fifth.

## The pipeline

Each way in fills a `loop.Request`. `Authorize` reads its tenant and token, and `admitRequest` authorizes and counts it. The sweep that reset the sessions of deleted tokens now applies `Authorize` to open sessions, so a new rule reaches them without further code.

A transfer is admitted even if the policy forbids it, and then reset. A refusal would leave the session with its holder, which may be the one gateway that is cut off and lacks the policy.

| Where a token's rules are checked | Result |
| --- | --- |
| At gateways, from the feed | Every gateway would hold every token's rules. |
| In the access digests, with rules that can change | Needs an update command that nobody asked for. |
| At the broker, with rules that never change (chosen) | A ticket names its target and port, and a conditional one its token's digest. Nothing else is needed. |

A suspension is a record in the feed, and not a digest in conditional tickets. A control node of 19bcf43 sends no such digest, so every fallback ticket would have failed during a rolling upgrade. The feed's confirmation within 3 s covers the record as it does the digests.

## A node of 19bcf43 must not widen a token

There were two ways to get an unrestricted token by accident: an old node ignores a new field of the request, or a new field of the stored record.

| Option | Request | Store |
| --- | --- | --- |
| Rules in the old `vms` field | An old node refuses the colon (chosen) | Safe for a member, but an old node gives an admin's token all rights |
| A key prefix of its own | | An old node's `tenant delete` would leave the token, for a later tenant of that name |
| The secret's hash in a new field | | An old node matches no secret, and still lists, expires and deletes the token (chosen) |

An old broker would make such a token fail at random, so its creation is refused while one is registered.

## Admins with rules

An admin could reach any port by publishing a service on it. So an admin's token with rules manages only tokens. One rule covers another if its pattern matches the other pattern as text. That is sound when `*` is the only metacharacter, and a seeded test checks it against the targets that each reaches.

The first version compared rules inside the store's transaction, with `path.Match`. By calculation, 64 repetitive patterns against a tenant's quota of backend names would hold the directory's lock for tens of seconds. Tokens are now compared outside the lock, and the matcher uses `strings.Cut`.

## Revoking a user

Following `creator_token` loses a descendant once a token between them has expired or was replaced, which is the usual case after a month. Each token therefore stores the users of its ancestors. An operator is not among them, since a tenant may have a user of the same name. A session can outlive its token's record, so the command also asks the gateways for the user's sessions, and stores a revocation for each of their tokens.
