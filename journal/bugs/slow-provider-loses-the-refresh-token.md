# A slow provider left a login without a valid refresh token

**Found by** the known issues of 0.2.0, which list it without a test.

**Symptom.** A provider that rotates refresh tokens took over 5 s for a renewal. The login then ended at its expiry.

**Cause.** The limit on a command's delay also cancelled the request. The provider had replaced the refresh token, and its answer was never read.

**Fix.** The limit ends only the wait. The request continues for its own 30 s, keeps the file's lock, and saves the new refresh token. The next renewal, two minutes later, extends the login. The late answer's ID token is not taken to a broker, because that would use the command's state from a second goroutine.

**Cost.** `login` and `logout` can wait for that lock for 30 s instead of 5 s.

**Left.** A command that exits before the answer still loses it. To prevent that, each command would have to wait for a hung provider, or leave a process behind.

**Two follow-ups**, found by the independent test of the clients:

- A command with an expired login waited for the lock for twice its `--connect-timeout`, and could fail before the holder's request had ended. It now waits for at least 30 s plus that timeout. To release the lock earlier would send the refresh token twice. `sso.TestRenewalWaitsForAnUnansweredRequestOfAnotherCommand` shows it.
- `ovgate ssh` started an early renewal and then replaced its process with `ssh`, which ended the request. It now leaves that renewal to its `ProxyCommand`. It still renews an expired login itself, so a refusal keeps its message and exit status. `cli.TestSSHRenewsOnlyAnExpiredLogin` shows it.

**Test.** `sso.TestRefreshTokenOfALateAnswerIsSaved`.

**Open: the renewal now counts against ssh's `ConnectTimeout`.** The independent test of that last change found that `ovgate ssh` with a timeout of 3 s and a provider that answers after 4 s exits with 255, and loses the rotated token when ssh ends the ProxyCommand (2 of 2 runs). A prompt provider or a timeout of 10 s passes. The change stays, since it trades a loss with every provider that takes over 5 s for one that also needs a short timeout. Letting `connect` dial while a valid login is renewed would end both. That was not tried.
