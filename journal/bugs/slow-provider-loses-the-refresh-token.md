# A slow provider left a login without a valid refresh token

**Found by** the known issues of 0.2.0, which list it without a test.

**Symptom.** A provider that rotates refresh tokens took over 5 s for a renewal. The login then ended at its expiry.

**Cause.** The limit on a command's delay also cancelled the request. The provider had replaced the refresh token, and its answer was never read.

**Fix.** The limit ends only the wait. The request continues for its own 30 s, keeps the file's lock, and saves the new refresh token. The next renewal, two minutes later, extends the login. The late answer's ID token is not taken to a broker, because that would use the command's state from a second goroutine.

**Cost.** `login` and `logout` can wait for that lock for 30 s instead of 5 s.

**Left.** A command that exits before the answer still loses it. To prevent that, each command would have to wait for a hung provider, or leave a process behind.

**Test.** `sso.TestRefreshTokenOfALateAnswerIsSaved`.
