# An agent takes a running QEMU guest for exited

**Found by** the independent test of the operator's tools, with one failed read of `/proc/PID/stat` at an agent's start. The agent logged nothing, and reported the host as safe to reboot. 0.2.0 does the same.

**Cause.** `process.Open` added `ESRCH` to every failed read.

**Fix.** It does so only for a missing file or an exited process. The guest then counts as not followed, with a warning.

The first fix did not try again, so a plain QEMU guest's sessions waited until it was attached again. The agent now reads that file again every second, until it follows the process, the process has exited, or the file is gone. The tester's session then continued after 1.1 s.

**Tests.** `process.TestShortageOfDescriptorsIsNoExit` and `qemu.TestRestartRetriesARecordThatItCouldNotRead`.
