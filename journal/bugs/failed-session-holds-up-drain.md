# A vanished client held up a drain beyond the client timeout

**Found by** the review of the known issues.

**Symptom.** After its guest's reset, the session of a vanished client held up a drain for up to 50 s, also with a shorter `--client-timeout`.

**Cause.** The states GuestReset and Failed had timeouts of their own, and looked at the drain only at the end of those.

**Fix.** In a drain, both end once the client has been unreachable for the client timeout, as every other state does.

**Test.** Two cases of `session.TestScripts`, whose names start with "a drain's client timeout includes". Both failed without the fix.
