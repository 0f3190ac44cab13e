# Plain `ssh` shared a connection across tenants with `--share-connections` or `-o ControlPath`

**Found by** the review of the documented limits, and by reading during the independent test of the clients.

**Symptom.** With `OVGATE_TOKEN` of another tenant, or with the options of Ansible after a new login, a command ran in the first tenant's VM.

**Cause.** A fixed `ControlPath` cannot follow the environment, and one on the command line outranks the blocks.

**Fix.** `--share-connections` is gone, and the proxy lets no master start whose socket lacks the scope ([ssh-master-guard.md](../ssh-master-guard.md)).

**Test.** `commands.TestSharedSSHConnectionsStayInTheirTenant`, `commands.TestSSHSharesNoConnectionAfterALoginWithoutConfigSSH`, `sshconfig.TestReservationLastsUntilEachSessionReleasesIt`.
