# `login` kept the previous tenant

**Found by** the independent test of the clients.

**How it showed.** After a login with a member's token of another tenant, every command failed with `not_found`.

**Cause.** `login` copied `tenant` from the previous file, whatever the new token.

**Fix.** It drops a tenant that the token cannot use, and refuses such a `--tenant`.

**Test.** `commands.TestLoginToAnotherTenantDropsTheSelectedOne`.
