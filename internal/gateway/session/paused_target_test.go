package session

import (
	"slices"
	"testing"
	"time"
)

func (s *script) SelectUnpausedTargets() bool {
	if s.backendCount > 1 {
		s.targetCount = 1 + s.backendCount
	}
	return s.backendCount > 1
}

func newPausedScript(backendCount int) *script {
	s := newScript()
	s.isPlain, s.guestStatus, s.backendCount = true, GuestPaused, backendCount
	s.WaitForGuest(s.now)
	return s
}

func TestSessionLeavesAPausedBackendOnlyForAnUnpausedOne(t *testing.T) {
	s := newPausedScript(1)
	if s.advanceTime(time.Minute); len(s.actions) > 0 {
		t.Fatalf("the actions without another backend are %v, expected none", s.actions)
	}
	s.backendCount = 2
	if s.advanceTime(BackendTimeout); !slices.Equal(s.actions, []string{"guest-rst", "next-target"}) {
		t.Fatalf("the actions with another backend are %v, expected one further attempt", s.actions)
	}
}

func TestSessionWaitsForAShortPause(t *testing.T) {
	s := newPausedScript(2)
	if s.advanceTime(BackendTimeout); len(s.actions) > 0 {
		t.Fatalf("the actions are %v, expected none", s.actions)
	}
}

func TestHostTimeoutBoundsTheAttemptsAtPausedBackends(t *testing.T) {
	s := newPausedScript(2)
	if s.advanceTime(s.account.limits.HostTimeout - time.Second); s.state != Connecting {
		t.Fatalf("the state before the host timeout is %s, expected Connecting", stateNames[s.state])
	}
	if s.advanceTime(2 * BackendTimeout); s.state == Connecting {
		t.Fatal("the session still connects after the host timeout")
	}
}
