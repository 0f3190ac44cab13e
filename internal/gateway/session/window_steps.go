package session

import (
	"time"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
)

// Linux aborts a closed socket whose peer's window stays zero for a few minutes, and discards its unsent bytes. Any progress
// restarts that timer. So a window that the client does not open grows in minimal steps (journal/bugs/sleep-truncates-closed-reply.md).
const (
	// windowStepReserve is the part of tcp.MaxWindow that only steps use. It lasts for 29 h without the client's progress.
	windowStepReserve = 64 << 10
	maxGuestWindow    = tcp.MaxWindow - windowStepReserve
	// MaxSteppedWindow gives a second reserve to each session, because one from a gateway of 0.2.0 may arrive with tcp.MaxWindow.
	MaxSteppedWindow = tcp.MaxWindow + windowStepReserve
	// windowStepInterval is half of the default tcp_rto_max_ms, which the guest's probe interval must not reach.
	windowStepInterval = time.Minute
	// A guest may have lowered that limit. Since a step costs about ten packets, the short interval applies only at first.
	earlyWindowStepInterval = 2 * time.Second
	earlyWindowStepDuration = 10 * time.Minute
	// A step that takes longer than maxWindowStepDuration may have been lost, which ends the short interval.
	// Repeated losses among steps lower BBR's pacing rate to some hundred bytes a second.
	maxWindowStepDuration = earlyWindowStepInterval + time.Second
)

// reopenGuestWindow lets a blocked guest send one more tcp.WindowUnit, if that is due and the account covers it.
func (s *streams) reopenGuestWindow(now time.Duration) {
	window := &s.ToClient.Window
	isBlocked := !s.ToClient.HasFin() && window.Credit()-int(s.withheldWindow) < tcp.WindowUnit
	if !isBlocked || min(MaxSteppedWindow-window.Size(), s.account.getAvailable()) < tcp.WindowUnit {
		return
	}
	s.hasLateStep = s.windowStepAt > s.ToClient.LastProgress && (s.hasLateStep || now-s.windowStepAt > maxWindowStepDuration)
	interval := windowStepInterval
	if now-s.ToClient.LastProgress < earlyWindowStepDuration && !s.hasLateStep {
		interval = earlyWindowStepInterval
	}
	if dueAt := max(s.windowStepAt, s.ToClient.LastProgress) + interval; now < dueAt {
		s.owner.ScheduleTimer(dueAt)
		return
	}
	s.windowStepAt = now
	s.account.addReservation(tcp.WindowUnit)
	// The rest of the increment may have to cover the client leg's queue.
	s.withheldWindow += int32(window.Extend(tcp.WindowUnit) - tcp.WindowUnit)
	s.owner.GrantGuestWindow(tcp.WindowUnit)
	s.owner.ScheduleTimer(now + interval)
}

// removeWindowSteps refills the reserve from an increment that the guest has not been granted yet, and returns the size that it took.
func (s *streams) removeWindowSteps(increment int) int {
	size := min(increment, s.ToClient.Window.Size()-maxGuestWindow)
	if size <= 0 {
		return 0
	}
	_ = s.ToClient.Window.Shrink(size, maxGuestWindow) // The increment is unused credit.
	s.account.addReservation(-size)
	return size
}
