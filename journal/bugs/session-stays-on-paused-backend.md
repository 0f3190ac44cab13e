# A connecting session never left a paused backend

**Found by** the independent test of the published services.

**Symptom.** One of two backends stayed paused, and the other was silent for 3 s. 10 of 10 clients had no answer 40 s later, while later clients were served.

**Cause.** A pause restarted the attempt, whatever other backends the service had.

**Fix.** After 2 s of pause, the session selects again, and moves on if the first backend of the usual order is not paused. So two paused backends do not alternate, and [an unhealthy one is no reason to move](session-leaves-for-unhealthy-backends.md). Each attempt restarts the guest leg's host timeout, so the session keeps its own. The selection can replace the session's pool while it stays with a backend that has left the service, so `findBackend` accepts such a VM.

**Test.** `TestWaitingClientLeavesAPausedBackend` in `test/published`, and `paused_target_test.go` in `internal/gateway/session`.
