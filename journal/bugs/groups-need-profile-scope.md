# A provider that sends groups for the scope profile admits nobody

**Found by** the independent test of problems that users of similar products report. 0.2.0 has it.

**Symptom.** With a mock of authentik's default scopes, each login failed with `the ID token has no claim "groups"`.

**Cause.** The client never requested `profile`.

**Fix.** It requests a listed `profile` if no scope `groups` is listed, unless `claims_supported` lacks `groups`. A refusal restarts the flow without it. Always requesting it could need a new consent at providers that already work.

**Test.** `TestScopeOfTheGroups`.
