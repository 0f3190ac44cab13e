# One 404 during a provider's outage deletes the refresh token

**Found by** the independent test of problems that users of similar products report. 0.2.0 has it.

**Symptom.** A mock proxy answered one refresh with status 404 and `{"error":"Not Found"}`. The client never asked again, and the login ended at its expiry.

**Cause.** Nearly any `error` text with a status below 500 counted as final.

**Fix.** Only the codes of RFC 6749, RFC 8628, OpenID Connect Core and Entra ID's device flow are final. `invalid_grant` alone is too few, since Dex answers `invalid_request`.

**Test.** `TestOnlyAStandardErrorDeletesTheRefreshToken`.
