# A restored store did not start on a new machine

**Found by** an independent test of the packaged units.

**Symptom.** After the documented restore on a machine whose unit had never run, the control node failed with `permission denied`.

**Cause.** `ovgated restore`, run by root, created the missing `/var/lib/ovgate` with mode 0700. The procedure gives only the data directory to the daemon's user.

**Fix.** `restore` and `create-store` create missing parents with mode 0755, as systemd does, whatever the umask. The data directory keeps 0700. It costs nothing.

**Test.** `TestCreatedParentOfTheDataDirectoryIsAccessible`.
