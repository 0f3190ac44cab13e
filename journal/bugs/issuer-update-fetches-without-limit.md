# `tenant update` fetched the issuer without a limit

**Found by** the independent test of tenants and access.

**Symptom.** A suspended tenant's admin made one broker fetch an issuer's keys 262 times in 4 s, although each update was refused.

**Cause.** The trial of a new issuer bypassed the key cache with its interval, and preceded the write, which checks the suspension.

**Fix.** The suspension is checked first. The trials of a tenant's admins start at least 2 s apart at each control node. An operator's do not wait.

The trials do not use the logins' cache: it holds one issuer for a tenant, so a failed trial would drop the valid keys, and alternating issuers would restart its interval. So a tenant can cause one trial and one fetch for logins in the same 2 s.

**Cost.** An admin's second update with an issuer waits for up to 2 s.

**Tests.** `TestAdminsIssuerUpdatesAreLimited`, `TestFetchPacerSpacesEachTenantSeparately`.
