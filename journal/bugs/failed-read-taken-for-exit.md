# An agent takes a running QEMU guest for exited (partly fixed)

**Found by** the independent test of the operator's tools, with one failed read of `/proc/PID/stat` at an agent's start. The agent logged nothing, and reported the host as safe to reboot. 0.2.0 does the same.

**Cause.** `process.Open` added `ESRCH` to every failed read.

**Fix.** It does so only for a missing file or an exited process. The guest then counts as not followed, with a warning.

**What remains.** The agent does not try again, so a plain QEMU guest's sessions wait until it is attached again or the agent restarts.

**Test.** `process.TestShortageOfDescriptorsIsNoExit`.
