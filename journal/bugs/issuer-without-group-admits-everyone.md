# An issuer without a group admitted every user of the provider

**Found by** the review of the documented limits.

**Symptom.** With a provider that strangers can use, a forgotten `--oidc-group` made each of them a member. Only the manual warned of it.

**Cause.** An empty list of groups meant everyone.

**Fix.** An update with an issuer is refused if it leaves no group. The group `*` has every user, and can be combined with others. A stored tenant without groups keeps its behavior.

**A stored `*`.** Version 0.2.0 accepted `*=admin` as an ordinary name that matched nobody. Reading it as the wildcard would have made everyone an admin at the upgrade. So the record has a new field, `has_wildcard_group`, which only an update that names `*` sets. A control node of 0.2.0 ignores the field, and so refuses the users whom only `*` admits.

**Test.** `directory.TestOnlyANamedWildcardGroupAdmitsEveryUser`, and the tests of `test/signon`, which log in through `*`.
