# After a reload, `systemctl kill` lost a replaced process's close records and usage

**Found by** the independent test of the operator's procedures.

**Cause.** The stop signals only the main process. `systemctl kill` was its second signal and the replaced process's first. The main process exited, and systemd killed the other.

**Fix.** At its second signal, a unit's main process writes a byte to the pipe that all processes of the gateway share, and waits up to 5 s for their exits. A replaced process takes that byte as a second signal. Outside systemd it keeps draining, as before.

**Rejected.** Counting a replaced process's drain as its first signal would let one signal to all processes reset sessions.

**A related fault.** Only a process that had replaced another waited for the rest. After a failed first reload, a stop so killed the new process with the sessions that it had taken. Every main process now waits.

**Tests.** `inplace.TestSecondSignalToAUnitsMainProcessEndsItsPredecessor` and `TestStopWaitsForTheProcessOfAFailedFirstUpgrade`.
