# A plain removal revoked the owner of a paused VM

**Found by** the independent test of upgrades and certificates.

**Symptom.** `node remove` without `--force` succeeded during the blackout of the host's last VM. After an abort, the VM ran on a revoked host, and its session ended with `host_timeout`.

**Cause.** The check compared only the location's host, which in a blackout is the destination.

**Fix.** It also refuses the VM's owner, and the destination of an outstanding grant.

**Cost.** An unused offer must be withdrawn before its destination is removed without `--force`.

**Test.** `TestHostsOfAMigrationAreNotRemoved`.
