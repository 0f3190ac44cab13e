# The scoped `ControlPath` could be too long

**Found by** the independent test of the clients.

**How it showed.** With a home directory of about 40 characters and `ControlMaster`, ssh exited with "too long for Unix domain socket".

**Cause.** The path has 54 characters after the home directory, and ssh appends 17 for its temporary name.

**Fix.** If it cannot fit, the connection is not shared. The block's check decides that when ssh runs, because root may have written the file for another user. The limit is that of macOS on every system.

**Test.** `cli.TestControlPathThatCannotFitIsNotUsed` for `ovgate ssh`. The block's check passed the tester's script, which replaces the user database, and has no Go test.
