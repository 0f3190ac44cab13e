# `token create --tenant` gave a token for the whole fleet

**Found by** the independent test of the clients.

**Symptom.** `token create --tenant red --role operator` printed an operator's token for all tenants, and no message.

**Cause.** An operator has no tenant, so the API ignores that field.

**Fix.** The command refuses the two flags together. The API still ignores the field, because clients fill it from their configuration file.

**Test.** `cli.TestOperatorTokenCannotBeLimitedToATenant`.
