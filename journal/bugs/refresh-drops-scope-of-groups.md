# The first renewal ends a login if the provider's answer omits the scope of the groups

**Found by** the independent check of the fixes to sign-on. It came with [the repetition of scopes](refresh-without-scope.md), so 0.2.0 does not have it.

**Symptom.** A mock stated `openid email offline_access` as its answer's `scope`, and honored the scope of a refresh request. After 31 minutes a command failed with `the ID token has no claim "groups"`. No real provider was tried.

**Cause.** The client repeated the stated list, which narrowed the grant.

**Fix.** A list that lacks a requested `groups`, `profile` or `email` is not saved, so the refresh has no `scope`, as in 0.2.0. The first fix missed `email`, on which `--oidc-group-claim email` depends. The independent test of the clients found that.

**Test.** `TestRefreshDoesNotDropTheScopeOfTheGroups`.
