package session

import (
	"time"

	"github.com/ovgate/ovgate/internal/frame"
)

// A session lets its peers send only what its memory covers: the two initial windows, and what it
// has reserved from its tenant's account. That includes the bytes in the client's socket
// (journal/memory-budget.md).
const (
	// unreservedOutputSize keeps small messages from changing the account, which all loops share.
	unreservedOutputSize = 4 << 10
	// No event reports that a client has acknowledged bytes. The session polls for that, at a
	// quarter of the time since the last progress, within these bounds.
	minPollInterval = time.Millisecond
	maxPollInterval = 250 * time.Millisecond
)

// consumeWindow is frame.Window.Consume within the account.
func (s *stream) consumeWindow(window *frame.Window, count, maxSize int, now time.Duration) int {
	size := window.Size()
	if window.MayGrow(count) && s.account.getAvailable() < size {
		maxSize = size
	}
	increment := window.Consume(count, now, maxSize)
	s.account.addReservation(window.Size() - size)
	return increment
}

// grantGuestWindow reserves memory for the queue of the client leg, and grants the guest all of
// withheldWindow that is not needed to cover the rest of that queue.
func (s *stream) grantGuestWindow(now time.Duration) {
	uncovered := max(0, s.client.GetQueuedSize()-unreservedOutputSize) - int(s.outputReservation)
	if uncovered != 0 {
		change := min(uncovered, s.account.getAvailable())
		s.account.addReservation(change)
		s.outputReservation += int32(change)
		uncovered -= change
	}
	if increment := int(s.withheldWindow) - uncovered; increment > 0 {
		s.withheldWindow -= int32(increment)
		s.owner.GrantGuestWindow(increment)
	}
	if s.withheldWindow > 0 {
		s.schedulePoll(now)
	}
}

func (s *stream) schedulePoll(now time.Duration) {
	s.owner.ScheduleTimer(now + min(max((now-s.ToClient.LastProgress)/4, minPollInterval), maxPollInterval))
}

// maintainMemory returns the reservations that the session does not use.
func (s *stream) maintainMemory(now time.Duration) {
	if s.outputReservation > 0 || s.withheldWindow > 0 {
		s.grantGuestWindow(now)
	}
	if growth := s.ToGuest.window.GetUnusedGrowth(now); growth > 0 && s.account.limits.isUnderPressure() {
		s.reclaimClientWindow(growth)
	}
	if growth := s.ToClient.window.GetUnusedGrowth(now); growth > 0 && s.withheldWindow == 0 && s.account.limits.isUnderPressure() {
		s.reclaimGuestWindow(growth)
	}
}

func (s *stream) reclaimClientWindow(growth int) {
	s.sendCredit(s.ToGuest.window.TakeIncrement())
	if s.ToGuest.HasEnded || s.client.ReclaimCredit(growth) {
		_ = s.shrinkWindow(&s.ToGuest.window, growth) // The whole window is unused credit.
	}
}

func (s *stream) reclaimGuestWindow(growth int) {
	s.owner.GrantGuestWindow(s.ToClient.window.TakeIncrement())
	if s.owner.ShrinkGuestWindow(growth) {
		_ = s.shrinkWindow(&s.ToClient.window, growth) // The whole window is unused credit.
	}
}

func (s *stream) shrinkClientWindow(size int) error {
	err := s.shrinkWindow(&s.ToGuest.window, size)
	// The bytes that crossed the request may have used up the smaller window.
	s.sendCredit(s.ToGuest.window.TakeIncrement())
	return err
}

func (s *stream) shrinkWindow(window *frame.Window, size int) error {
	err := window.Shrink(size)
	if err == nil {
		s.account.addReservation(-size)
	}
	return err
}

func (s *stream) releaseMemory() {
	growth := s.ToGuest.window.Size() + s.ToClient.window.Size() - 2*frame.InitialCredit
	s.account.addReservation(-growth - int(s.outputReservation))
}
