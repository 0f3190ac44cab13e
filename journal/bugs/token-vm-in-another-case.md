# A token for the VM `WEB` could not reach `web`

**Found by** the independent test of the clients.

**Symptom.** `token create --vm WEB` succeeded, and every dial got `not_found`, although a target may be in any case.

**Cause.** A token's names are compared exactly.

**Fix.** A new token stores the spelling of the tenant's VM, if exactly one matches. The name of a VM that is registered later must still be exact.

**Rejected.** Comparing without case. It would widen existing tokens, and an older store can have both `web` and `WEB`.

**Test.** `TestNewTokenHasTheSpellingOfItsVMs` in `internal/control/directory`.
