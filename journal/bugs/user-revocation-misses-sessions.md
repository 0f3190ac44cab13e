# `user revoke` missed sessions whose tokens the store no longer had

**Found by** the review of the known issues.

**Symptom.** A session that waited for its failover continued if its token had expired over a day ago. So did another user's session from a descendant that had expired or was deleted with `--keep-sessions`.

**Cause.** The command searched the store for tokens, and the gateways' listings for the user's name. These sessions are in neither result.

**Fix.** A ticket has the digests of its user and its ancestors, and the gateway compares each session and each failover with the stored revocation ([revocation-predicates.md](../revocation-predicates.md)).

**Remains.** A session whose ticket or last transfer came from version 0.2.0 is known only by its token and its own user's name.

**Test.** `directory.TestUserRevocationNeedsNoStoredToken`, `gateway.TestRevocationRefusesALaterFailover`, `policy.TestUserRevocationSelectsMovedSessionsWithoutTokens`.
