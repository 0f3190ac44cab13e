# SIGHUP ended a daemon for good

**Found by** the independent test of the operator's tools.

**How it showed.** After `systemctl kill -s HUP`, the unit stayed stopped, and a gateway's sessions were lost.

**Cause.** Go's default ends the process, and systemd takes that signal for a clean exit.

**Fix.** The daemons discard SIGHUP. They reload their credentials by themselves.

**Test.** `controlplane.TestSIGHUPEndsNoDaemon`.
