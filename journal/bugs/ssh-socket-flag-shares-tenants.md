# `ovgate ssh -S PATH` shared a connection across tenants

**Found by** the independent test of the clients.

**Symptom.** A command with `--tenant staging` ran in the production VM of the same name.

**Cause.** The scoped path was the first `-o ControlPath`, which outranks later ones. But `-S` overwrites any earlier value.

**Fix.** The scoped path is the last `-S`, after the user's options and before the remote command.

**Test.** `sshconfig.TestEveryControlPathGetsTheScope`, `commands.TestSharedSSHConnectionsStayInTheirTenant`.
