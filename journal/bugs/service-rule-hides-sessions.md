# An admin with a rule for a service listed none of its sessions

**Found by** the independent test of tenants and access.

**Symptom.** With `--allow service/api:7`, `session list` omitted another token's session to `service/api`.

**Cause.** The listing compared the rules only with the session's VM, although a rule for a service reaches all its backends.

**Fix.** It also compares them with the session's service. A direct session to a backend stays hidden, since the rule does not allow one.

**Test.** `TestRuleForAServiceListsItsSessions`.
