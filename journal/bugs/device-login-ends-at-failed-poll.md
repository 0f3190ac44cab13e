# One failed poll ends a device login

**Found by** the independent test of problems that users of similar products report. 0.2.0 has it.

**Symptom.** After one status 502 or one reset from a mock, `login --device` exited with 1, although its code was valid.

**Cause.** The library's polling returns at any such error, and the client called it once.

**Fix.** After an error that is not final, the client doubles the interval, up to 30 s, and polls until the code expires (RFC 8628, section 3.5). The message about the expiry names the last failure. A code without an expiry gets no retry.

**Test.** `TestDeviceFlowContinuesAfterAFailedPoll`.
