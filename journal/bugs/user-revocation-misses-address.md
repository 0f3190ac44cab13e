# `user revoke ADDRESS` left a login of that address

**Found by** the comparison with the reports of other products' users, and the independent test of access control.

**Symptom.** The command deleted the user's other tokens and reported success. The login stayed if its ID token lacked `email_verified`, as with Entra ID and Okta, if its address had changed since the login, or if the address had another case.

**Cause.** A login had one name: the verified address at its start, or else the subject. The comparison was exact.

**Fix.** A login also stores the latest address that the provider has stated, and `token list` shows it. The command matches both, and an address in any case. From a matching login it takes the subject and the name, and revokes those too.

**Rejected.** An unverified address as the user's name would show a stranger that user's sessions. For the same reason a login's address never leads on to other tokens: revoking a user who has entered a colleague's address would revoke the colleague.

**Test.** `signon.TestUserRevocationFindsAnUnverifiedAddress`, `directory.TestUserRevocationFollowsALoginsAddress`, `directory.TestUnverifiedAddressRevokesNoOtherUser`.
