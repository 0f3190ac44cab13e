# `forward` handled an ignored SIGINT

**Found by** the independent test of the clients.

**How it showed.** In a script, a Ctrl-C for psql reset the sessions of a `forward` in the background.

**Cause.** `signal.Notify` overrides an inherited `SIG_IGN`.

**Fix.** `forward` and `ssh` leave an ignored SIGINT alone.

**Test.** `commands.TestForwardLeavesAnIgnoredSIGINTIgnored`.
