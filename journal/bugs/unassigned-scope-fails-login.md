# A scope of another application fails every login

**Found by** the independent test of problems that users of similar products report. 0.2.0 has it.

**Symptom.** A mock that lists the scopes of the whole realm, as Keycloak does, refused each login with `invalid_scope` for `groups`.

**Cause.** The client took `scopes_supported` for the application's own scopes.

**Fix.** After `invalid_scope` or `invalid_request`, the flow starts again without the scope of the groups. Letting the broker say whether the tenant needs groups would change the protocol, and would not help a tenant whose groups need no scope.

**Cost.** Such a browser login opens two pages, until the scope is assigned.

**Test.** `TestScopeOfTheGroups`.
