# A browser login gets no refresh token from a strict provider

**Found by** the independent test of problems that users of similar products report. 0.2.0 has it.

**Symptom.** With a mock and with oidc-provider 8, the login ended after an hour.

**Cause.** OpenID Connect Core, section 11, lets a provider ignore `offline_access` without `prompt=consent`.

**Fix.** If the first grant has no refresh token, a second attempt sends the prompt. If that fails or takes a minute, the first grant is used. Always sending the prompt would show every provider's users a consent page at each login. The fix ran only against mocks.

**Cost.** Where `offline_access` is listed but not allowed, each browser login opens a second page, and waits up to a minute for it.

**Test.** `TestBrowserFlowAsksForConsentIfItGetsNoRefreshToken`.
