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
)

// reopenGuestWindow lets a blocked guest send one more step, if that is due and the account covers it.
func (s *streams) reopenGuestWindow(now time.Duration) {
	window, available := &s.ToClient.Window, s.account.getAvailable()
	step, interval := s.owner.GetGuestWindowStep(), earlyWindowStepInterval
	// Larger steps leave the second reserve to those of the long interval.
	isAffordable := step == tcp.WindowUnit || step <= min(tcp.MaxWindow-window.Size(), available)
	if !isAffordable || now-s.ToClient.LastProgress >= earlyWindowStepDuration {
		step, interval = tcp.WindowUnit, windowStepInterval
	}
	increment := step - max(0, window.Credit()-int(s.withheldWindow))
	isBlocked := !s.ToClient.HasFin() && increment > 0
	if !isBlocked || min(MaxSteppedWindow-window.Size(), available) < step {
		return
	}
	if dueAt := max(s.windowStepAt, s.ToClient.LastProgress) + interval; now < dueAt {
		s.owner.ScheduleTimer(dueAt)
		return
	}
	s.windowStepAt = now
	s.account.addReservation(increment)
	// The rest of the window's increment may have to cover the client leg's queue.
	s.withheldWindow += int32(window.Extend(increment) - increment)
	s.owner.GrantGuestWindow(increment)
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
