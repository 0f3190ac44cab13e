package client

import (
	"time"

	"github.com/ovgate/ovgate/internal/protocol/frame"
)

const (
	guestProbeInterval = 500 * time.Millisecond
	// maxGuestProbeDelay is the time after which an unanswered probe outdates the previous answer, and is repeated.
	maxGuestProbeDelay = 2 * time.Second
)

// ProbeGuest reports whether the guest has only half-closed, has bytes to acknowledge or is paused, according to the
// gateway's last answer, or whether the next answer is 2 s late. It asks again without blocking, so the caller polls
// it after the end of the guest's stream. After 5 s of false results without a write, every byte has been acknowledged.
// Only the open socket of a Linux guest with SACK can be detected.
func (conn *Conn) ProbeGuest() (mayRead bool) {
	now := readClock()
	conn.mutex.Lock()
	if conn.isGuestProbePending && now >= conn.nextGuestProbe-guestProbeInterval+maxGuestProbeDelay {
		conn.isGuestProbePending, conn.mayGuestRead = false, true
	}
	isDue := conn.download.HasFin() && !conn.isWriteClosed && !conn.isGuestProbePending && now >= conn.nextGuestProbe
	if isDue {
		conn.isGuestProbePending, conn.nextGuestProbe = true, now+guestProbeInterval
	}
	mayRead = conn.mayGuestRead
	conn.mutex.Unlock()
	if isDue {
		conn.queueControl(frame.AppendHeader(nil, frame.TypeGuestProbe, 0))
	}
	return mayRead
}
