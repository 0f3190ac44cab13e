# A first login trusted whichever server answered

**Found by** the review of the documented limits.

**Symptom.** Without `--ca-pin`, an impostor at the broker's address could name its own provider, or receive a build job's ID token.

**Cause.** The command printed the server's pin after it had accepted it.

**Fix.** Without a pin, a CA file or an earlier login, it shows the pin and asks for a confirmation before it sends anything secret. It fails unless stdin and stderr are terminals, so a pipe from `yes` confirms nothing, and no job waits at a hidden prompt.

**Test.** `signon.TestFirstLoginNeedsAPinOrAConfirmation`.
