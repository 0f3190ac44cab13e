# After `logout`, a running `forward` still opened sessions

**Found by** the independent test of the clients.

**Symptom.** 10 of 10 new connections got sessions with the removed token.

**Cause.** `forward` kept its last token after any error of the configuration file, and a valid file without a token was such an error.

**Fix.** A valid file without a token refuses the session with `unauthenticated`.

**Test.** `commands.TestForwardOpensNoSessionAfterALogout`.
