# Single sign-on

**Problem.** 6,000 tenants cannot hand a static token to each developer. Everything after the login already knows tokens: admission hints, fallback tickets, revocation, audit records and `forward`'s tenant check. The options below were compared by reasoning; only the chosen ones were built.

## What the client presents

| Option | Verdict |
| --- | --- |
| The ID token, with each request | Every broker would need the provider's keys for every dial, so a restart during the provider's outage would refuse everyone. With 200 groups it exceeds the 8 KiB of headers. It has no admission hint, and nothing to revoke. |
| A credential that the broker signs | No write to the store. But revocation, hints and access digests would each need a second implementation. |
| A new stored token each hour | An estimated 10 to 24 records a day for each user, of about 500 bytes. A tenant's quota of 8 MiB would end at about 700 users. A shell that outlasts its token's record could not be revoked. |
| **One stored token for each login, renewed in place** | Chosen. One write each half hour of use, and no change of the feed. One deletion ends all sessions and renewals. A renewal is idempotent, so a lost answer costs nothing, and the configuration file never changes. |

The cost: the secret stays the same while its owner renews it. A copy of only the configuration file therefore works for longer than an hour. The refresh token is in the same directory, so that copy is seldom alone.

The first design replaced the token when its role changed, because the admin service assumed that roles never change. A lost answer would then have ended the login. One comparison in `checkCaller` was less.

## The first contact

A token names the cluster's CA, but a user of single sign-on has no token yet. Nothing can replace that: any server can claim to have verified an ID token, and it also names the provider. Binding the CA into the nonce would protect only the browser flow's first ID token. So `tenant update` prints a command with the pin. Without the pin, the first login trusts the server and says so. Refusing would be safer, but the documented command has only a broker and a tenant. This is a stated limit.

## The operator's network

A check of the issuer's URL is not enough: the discovery document names a second URL, either can redirect, and a name can resolve differently a second time. So the check is on the address of each connection.

Operators do have internal providers. A flag with allowed prefixes would open those to every tenant. Trusting whatever an operator's issuer leads to would let a tenant ask for a public issuer and then change its `jwks_uri`. The record therefore keeps the endpoints that the issuer had when an operator named it.

An admin token that expires cannot change the provider. It could otherwise name its holder's own, and outlast its expiry, which `token create` prevents.

## Keys

`oidc.RemoteKeySet` fetches for every bad signature, and never drops a withdrawn key. The broker has its own cache, and leaves signatures and claims to the library. A request that misses waits for the next fetch instead of failing, so strangers cannot use up the fetch that a new key needs.

The first cache refreshed old keys in the background. A withdrawn key was then accepted once more, after any idle time. It now waits.

## What the tests show

The example provider of zitadel/oidc accepts each refresh token once. Twenty commands with an expired login made one refresh. The tests age a login by editing its file, and expire it at the broker by removing its groups; no test waits for a real hour. No commercial provider was tried.
