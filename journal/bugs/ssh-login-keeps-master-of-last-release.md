# After an upgrade from 0.2.0, a login left plain `ssh` in the previous tenant

**Found by** the independent test of the ssh fixes.

**Symptom.** A user of `config-ssh --share-connections` upgraded `ovgate` and logged in to another tenant. `ssh db.ovgate` ran in the first tenant's VM, with status 0.

**Cause.** The blocks of 0.2.0 name a socket for the token with which they were written, and relied on `login` and `logout` to remove it. That code was deleted with the flag. No proxy runs while a master has the socket, and each use restarts its `ControlPersist`.

**Fix.** Both commands remove those sockets again. The proxy prevents new ones.

**Test.** `commands.TestLoginAndLogoutRemoveTheSocketsOfRelease020`.
