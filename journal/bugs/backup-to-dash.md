# `ovgate backup - > FILE` succeeded without a backup in FILE

**Found by** the independent test of the operator's tools. FILE held only the line "wrote N bytes to -".

**Cause.** Other commands take `-` for a standard stream, but `backup` took it for a file name.

**Fix.** The command refuses `-`, as it refuses a pipe. A stream could not keep the rule that only a complete copy replaces a backup. `./-` still names such a file.

**Test.** `TestMistakesAreOneLineWithACode` in `internal/cli`.
