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

// ProbeGuest reports whether the guest may still read. The result is false only while the gateway answers within 2 s
// that the guest's socket is closed, and the guest has acknowledged every written byte. It asks again without blocking,
// so the caller polls it after the end of the guest's stream. A Linux guest with D-SACK shows its close within about
// a second, and any other once it has forgotten the socket. After 5 s of false results, the close is certain.
func (conn *Conn) ProbeGuest() (mayRead bool) {
	now := readClock()
	conn.mutex.Lock()
	if conn.isGuestProbePending && now >= conn.nextGuestProbe-guestProbeInterval+maxGuestProbeDelay {
		conn.isGuestProbePending, conn.isGuestClosed = false, false
	}
	isDue := conn.download.HasFin() && !conn.isWriteClosed && !conn.isGuestProbePending && now >= conn.nextGuestProbe
	if isDue {
		conn.isGuestProbePending, conn.nextGuestProbe = true, now+guestProbeInterval
	}
	mayRead = !conn.isGuestClosed || !conn.isUploadAcknowledged()
	conn.mutex.Unlock()
	if isDue {
		conn.queueControl(frame.AppendHeader(nil, frame.TypeGuestProbe, 0))
	}
	return mayRead
}

// isUploadAcknowledged reports whether Ack frames cover every written byte. It requires the mutex.
func (conn *Conn) isUploadAcknowledged() bool {
	// A session with failover keeps its last acknowledged bytes.
	isCovered := conn.upload.UnconfirmedSize() == 0 || conn.failover != nil && conn.failover.acknowledged == conn.upload.SentOffset()
	return isCovered && conn.upload.UnsentSize() == 0
}
