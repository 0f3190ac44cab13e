package session

import "time"

// pauseWait is the wait of a connecting published session for paused backends.
type pauseWait struct {
	// attemptDeadline ends the wait for the present backend. It is zero unless that is paused.
	attemptDeadline time.Duration
	// finalDeadline replaces the guest leg's host timeout, which starts again with each attempt. It is zero until a paused backend is left.
	finalDeadline time.Duration
}

// checkPausedTarget treats a pause of BackendTimeout as silence, if the service's best backend is not paused.
func (s *Session) checkPausedTarget(now time.Duration) {
	wait := &s.pauseWait
	switch {
	case wait.attemptDeadline == 0:
		wait.attemptDeadline = now + BackendTimeout
	case now < wait.attemptDeadline:
	case wait.finalDeadline != 0 && now >= wait.finalDeadline:
		s.Fail(s.owner.DiagnoseConnectTimeout(), now)
	case s.owner.SelectUnpausedTargets():
		if wait.finalDeadline == 0 {
			wait.finalDeadline = now - BackendTimeout + s.account.limits.HostTimeout
		}
		s.hasSilentTarget = true
		s.startNextAttempt(now)
	default:
		wait.attemptDeadline = now + BackendTimeout
	}
}
