# The first renewal ends a login if the provider needs the scope again

**Found by** the independent test of problems that users of similar products report. 0.2.0 has it.

**Symptom.** With a mock that sends groups only for a refresh request with their scope, as Okta's users report, a command failed after 31 minutes with `the token expired`.

**Cause.** The refresh request had no `scope`. The broker expired the login for its missing claim, and the client discarded the reason because its file still called the token valid.

**Fix.** The login's file keeps the granted scopes, and each refresh repeats them. After `invalid_scope` or `invalid_request` the client repeats the refresh without them. It saves no list that lacks a requested `openid`, `offline_access`, `groups`, `profile` or `email`, since that would narrow the grant. A broker's `permission_denied` marks the login as expired, so every command shows the reason.

**Limit.** A file of 0.2.0 has no scopes, and refreshes without them until the next `ovgate login`.

**Test.** `TestRefreshRepeatsTheScopes`, `TestRefreshScopesAreTheGrantedOnes`, `TestRenewalReportsThatTheBrokerHasExpiredTheToken`, and `TestRenewalAppliesTheCurrentGroups` end to end.
