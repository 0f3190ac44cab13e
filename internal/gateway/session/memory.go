package session

import (
	"fmt"
	"time"

	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// A session lets its peers send only what its memory covers: the two initial windows, and what it
// has reserved from its tenant's account. That includes the bytes in the client's socket, and their
// copies that await the client's Ack (journal/memory-budget.md).
const (
	// unreservedOutputSize needs no reservation. A plain leg leaves that much of a session's share
	// unused. So does a TLS client that acknowledges nothing, since it cannot send either.
	unreservedOutputSize = 48 << 10
	// No event reports that a client has acknowledged bytes. The session polls for that, at a
	// quarter of the time since the last progress, within these bounds.
	minPollInterval = time.Millisecond
	maxPollInterval = 250 * time.Millisecond
	// compactionDelay spares a transfer the copies of a buffer that would grow again at once.
	compactionDelay = time.Second
)

// IsInputUnreserved reports whether memory is short and the client has only its initial credit. The owner then
// reads the client's socket without waiting for a turn, because the kernel needs up to twice the bytes' size.
func (s *streams) IsInputUnreserved() bool {
	return s.ToGuest.Window.Size() == frame.InitialCredit && s.account.limits.isUnderPressure()
}

// ReserveInputMemory implements clientleg.PlainHandler.
func (s *streams) ReserveInputMemory(size int) int {
	size = min(size, s.account.getAvailable())
	s.account.addReservation(size)
	s.inputReservation += int32(size)
	return size
}

// ReserveRoundingMemory implements clientleg.PlainHandler. Nothing else takes an account beyond what remains
// free, so a spent account still has memory for this, until it holds 4/3 of what remains free.
func (s *streams) ReserveRoundingMemory(size int) int {
	free := s.account.limits.GrowthBudget - s.account.limits.reserved.Load()
	size = min(size, int(max(0, free-s.account.reserved.Load()*3/4)/2))
	s.account.addReservation(size)
	s.inputReservation += int32(size)
	return size
}

// ReserveWindowMemory implements clientleg.PlainHandler. An idle client keeps its window for as long as it is connected. So
// all windows together get half of the budget at most, and a tenant's get as much of that half as then remains free.
func (s *streams) ReserveWindowMemory(size int) int {
	account, limits := s.account, s.account.limits
	free := limits.GrowthBudget/2 - limits.windowReserved.Load()
	size = min(size, account.getAvailable(), int(max(0, free-account.windowReserved.Load())/2))
	s.addWindowReservation(size)
	return size
}

// HasSpareWindowMemory implements clientleg.PlainHandler. It leaves 7/8 of the windows' budget to those that a round trip needs.
func (s *streams) HasSpareWindowMemory() bool {
	return s.account.limits.windowReserved.Load() < s.account.limits.GrowthBudget/16
}

func (s *streams) addWindowReservation(size int) {
	s.account.addReservation(size)
	s.account.windowReserved.Add(int64(size))
	s.account.limits.windowReserved.Add(int64(size))
	s.windowReservation += int32(size)
}

// consumeWindow is frame.Window.Consume within the account.
func (s *streams) consumeWindow(window *frame.Window, count, maxSize int, now time.Duration) int {
	size := window.Size()
	if window.MayGrow(count) && s.account.getAvailable() < size {
		maxSize = size
	}
	increment := window.Consume(count, now, maxSize)
	s.account.addReservation(window.Size() - size)
	return increment
}

// grantGuestWindow reserves memory for the queue of the client leg and the unconfirmed bytes, and grants
// the guest all of withheldWindow that is not needed to cover the rest of them.
func (s *streams) grantGuestWindow(now time.Duration) {
	uncovered := max(0, s.client.GetQueuedSize()-unreservedOutputSize) + s.output.UnconfirmedSize() - int(s.outputReservation)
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
	if s.withheldWindow == 0 || s.isDetached {
		return
	}
	s.schedulePoll(now)
	if s.output.UnconfirmedSize() > 0 && !s.isAckRequested {
		// The client would otherwise wait for further bytes, which the guest may not send.
		s.isAckRequested = true
		s.client.RequestAck()
	}
}

func (s *streams) schedulePoll(now time.Duration) {
	s.owner.ScheduleTimer(now + min(max((now-s.ToClient.LastProgress)/4, minPollInterval), maxPollInterval))
}

// maintainMemory returns the reservations that the session does not use.
func (s *streams) maintainMemory(now time.Duration) {
	if now-s.ToClient.LastProgress >= compactionDelay || s.account.limits.isUnderPressure() {
		s.output.Compact()
	}
	if s.outputReservation > 0 || s.withheldWindow > 0 {
		s.grantGuestWindow(now)
	}
	if s.account.limits.isUnderPressure() {
		s.shrinkUnusedWindows(now)
	}
}

// ReturnUnusedWindows gives up the growth of the windows that are not in use, whatever the memory pressure is.
func (s *Session) ReturnUnusedWindows(now time.Duration) {
	if s.isRelaying() || s.state == Flushing {
		s.shrinkUnusedWindows(now)
	}
}

func (s *streams) shrinkUnusedWindows(now time.Duration) {
	if s.ToGuest.Window.IsUnused(now) {
		s.reclaimClientWindow()
	}
	if s.ToClient.Window.IsUnused(now) && s.withheldWindow == 0 {
		s.account.addReservation(-s.restoreGuestWindow())
	}
}

func (s *streams) reclaimClientWindow() {
	growth := s.ToGuest.Window.Size() - frame.InitialCredit
	if growth == 0 {
		return
	}
	s.sendCredit(s.ToGuest.Window.TakeIncrement())
	if s.ToGuest.HasFin() || s.client.ReclaimCredit(growth) {
		_ = s.shrinkClientWindow(growth) // The whole window is unused credit.
	}
}

// acceptRelease returns as credit what exceeds the window's growth. A client that was unreachable
// answers all the requests that have accumulated.
func (s *streams) acceptRelease(size int) error {
	window := &s.ToGuest.Window
	if credit := window.Size() - window.Buffered(); size > credit {
		return fmt.Errorf("released %d bytes of credit, expected at most %d", size, credit)
	}
	excess := max(0, size-(window.Size()-frame.InitialCredit))
	s.sendCredit(excess)
	return s.shrinkClientWindow(size - excess)
}

func (s *streams) shrinkClientWindow(size int) error {
	if err := s.ToGuest.Window.Shrink(size, frame.InitialCredit); err != nil {
		return err
	}
	s.account.addReservation(-size)
	// The bytes that crossed the request may have used up the smaller window.
	s.sendCredit(s.ToGuest.Window.TakeIncrement())
	return nil
}

// restoreGuestWindow gives the guest's unused window its initial size, and returns the bytes that this has freed.
func (s *streams) restoreGuestWindow() int {
	window, initialSize := &s.ToClient.Window, s.account.limits.GetGuestWindow()
	excess := window.Size() - initialSize
	if excess == 0 {
		return 0
	}
	s.owner.GrantGuestWindow(window.TakeIncrement())
	if !s.owner.ShrinkGuestWindow(excess) {
		return 0
	}
	_ = window.Shrink(excess, initialSize) // The whole window is unused credit.
	return excess
}

func (s *streams) releaseMemory() {
	s.ReserveInputMemory(-int(s.inputReservation))
	s.ReserveWindowMemory(-int(s.windowReservation))
	if hasOpened := s.ToClient.LastProgress != 0; hasOpened {
		s.account.addReservation(-s.countReservedBytes())
	}
}

// countReservedBytes returns an open session's part of the account, without inputReservation.
func (s *streams) countReservedBytes() int {
	return s.ToGuest.Window.Size() - frame.InitialCredit + s.ToClient.Window.Size() - s.account.limits.GetGuestWindow() + int(s.outputReservation)
}
