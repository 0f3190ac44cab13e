# `ovgate ssh -M -S PATH` started no master, and left its tunnel running

**Found by** the independent test of the clients. 0.2.0 does not have it.

**Symptom.** With a directory of over 54 bytes, `ovgate ssh -M -S PATH -fN VM` exited with 0. The script's `-O exit` then failed with "No ControlPath specified", and the background ssh stayed.

**Cause.** The socket's name includes the tenant and the other settings, and a path that became too long was replaced by `none`. That suits `ControlMaster auto`, on whose socket no command depends.

**Fix.** With `-M`, `ControlMaster yes` or `ask`, or `-O`, such a directory is an `invalid_config` that names the limit, before any session opens.

**Left.** Other programs do not find the renamed socket at `PATH`. A link there would let a plain `ssh` for another tenant use the connection, which the renaming prevents, so it was not built.

**Test.** `sshconfig.TestLongDirectoryIsAnErrorIfTheCommandNeedsAMaster`.
