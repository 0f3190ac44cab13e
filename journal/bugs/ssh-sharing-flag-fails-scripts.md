# `config-ssh --share-connections` failed, and left the previous tenant's blocks

**Found by** the independent test of the ssh fixes.

**Symptom.** The docs of 0.2.0 say to repeat the flag each time. A script that did so to select another tenant got "unknown flag", and its next `ssh` reached the previous tenant.

**Cause.** The flag was deleted with its feature.

**Decision.** A hidden flag that only printed a warning was written, and removed again. It is code only for older programs, and it would tell a script that asks for shared connections that it has succeeded. The command fails with a status that is not 0, and the changelog has the upgrade step.
