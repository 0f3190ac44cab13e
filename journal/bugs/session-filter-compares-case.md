# `session list --vm` compared case

**Found by** the independent test of tenants and access.

**Symptom.** After `connect Build-1` to the VM `build-1`, `session list --vm Build-1` was empty.

**Cause.** The gateway compared the filter with the VM's registered spelling.

**Fix.** It ignores case.

**Left.** A token with `--vm Build-1` that precedes the VM `build-1` does not reach it. Ignoring case there was rejected: a store of fc94469 can have both `db` and `DB`, and a token for one would gain the other. Ignoring it only where one spelling exists would do the same once `db` is deleted. A fix needs to know that the token's VM did not exist at its creation.

**Test.** `TestSessionFilterIgnoresTheCaseOfAVM`.
