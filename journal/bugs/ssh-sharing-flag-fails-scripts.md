# `config-ssh --share-connections` failed, and left the previous tenant's blocks

**Found by** the independent test of the ssh fixes.

**Symptom.** The docs of 0.2.0 say to repeat the flag each time. A script that did so to select another tenant got "unknown flag", and its next `ssh` reached the previous tenant.

**Cause.** The flag was deleted with its feature.

**Fix.** It is accepted with a warning, and changes nothing.

**Test.** `commands.TestConfigSSHIgnoresTheSharingFlagOfRelease020`.
