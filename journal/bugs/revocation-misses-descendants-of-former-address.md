# `user revoke` deletes a login under a former address, but not the tokens that it created

**Found by** the independent test of the revocations. An admin had logged in, created a token, and logged in on a second machine after a change of her email address. The revocation of the new address listed both logins as deleted. The token and its session continued.

**Cause.** The first login matched only by its subject, and such a login added no name to the revocation. Descendants record names.

**Fix.** Each login of a revoked subject adds its user's name, for the tokens and for the sessions. Those logins are deleted after their descendants and before the logins that lead to the subject, so a repeated command still finds them.

**Cost.** As with a renewed login, a user who has since been given the former address is revoked too. The command lists that user's tokens.

**Test.** `TestUserRevocationEndsTheDescendantsOfALoginUnderAFormerAddress`.
