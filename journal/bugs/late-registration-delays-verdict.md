# A late registration delayed a verdict

**Found by** repeated runs of the patch-wave scenario of `test/promises` with other seeds and more restarts.

**Symptom.** In 2 of 33 runs, guests were reset 1.5 and 1.6 s after P3's limit. A gateway had died, and an agent had restarted with an empty or old disk around a control outage.

**Cause** (from the logs' times, and reading). A witness without the gateway's registration counts the silence from its own start. When the feed returned and delivered the dead gateway's registration, the count started again, and the quorum lacked that host for 3 s more.

**Fix.** Only a message from the gateway restarts a witness's count. The observer that asks still needs 3 s of its own since the registration, so a gateway that has just started has as much time as before.

**Test.** `liveness.TestLateRegistrationDoesNotRestartSilence`.
