# A disabled user logged in with an ID token that was 9 hours old

**Found by** the independent test of access control.

**Symptom.** The token had a lifetime of 10 hours, and gave a login for a further hour.

**Cause.** A login lasted an hour from its exchange. The provider's last consent is the token's `iat`, which nothing read.

**Fix.** A login ends an hour after `iat`. An older token is refused, as is one without the claim, which OpenID Connect requires. An `iat` in the future counts as now.

**Cost.** A job's `--id-token-file` must be replaced within each hour, whatever the token's own lifetime.

**Test.** `signon.TestLoginEndsAnHourAfterItsIDTokenWasIssued`.
