# A browser login fails if the consent page outlasts the ID token

**Found by** the independent check of the fixes to sign-on. It came with [the second page](offline-access-without-consent.md), so 0.2.0 does not have it.

**Symptom.** A mock issued ID tokens for 60 s, and no refresh token. The user ignored the second page, and after a minute the login failed with `token is expired`.

**Cause.** The client kept the first ID token for a minute, whatever its lifetime.

**Fix.** The wait is at most half of `exp` minus `iat`, which does not depend on the client's clock.

**Test.** `TestConsentEndsBeforeTheIDTokenExpires`.
