package tcp

import (
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// AcknowledgedTailSize is the size of SendSnapshot.AcknowledgedTail.
const AcknowledgedTailSize = len(sender{}.acknowledgedTail)

// GetFirstGuestSequence returns the sequence number of the guest's first byte, once the initial sequence number is final.
func (c *Conn) GetFirstGuestSequence() uint32 { return uint32(c.receive.first) }

// ExportHandshake returns the part of Export's result that the handshake has decided, and what is known about the guest's stack.
func (c *Conn) ExportHandshake() *ovgatev1.ConnectionSnapshot {
	return &ovgatev1.ConnectionSnapshot{
		HasSack: c.hasSACK, HasDsack: c.hasDSACK, IsGuestEstablished: c.isGuestEstablished, IsGuestLinux: c.isGuestLinux, HasTimestamps: c.timestamps.isEnabled,
		CookieDistance: uint32(c.cookieDistance), HandshakeCount: uint32(c.handshakeCount),
		Send:    &ovgatev1.SendSnapshot{WindowScale: uint32(c.send.windowScale), OfferedMss: uint32(c.send.offeredMSS), MaxWindow: c.send.maxWindow, IsUnconfirmed: c.send.isUnconfirmed},
		Receive: &ovgatev1.ReceiveSnapshot{First: uint32(c.receive.first), HasWindowScale: c.receive.windowScale != 0},
		Write:   &ovgatev1.GuestWriteSnapshot{Mss: uint32(c.write.mss)},
	}
}

// GetProgress returns numbers that cover every packet so far.
func (c *Conn) GetProgress(now time.Duration) model.Progress {
	return model.Progress{
		Received: uint32(c.receive.next), Unacknowledged: uint32(c.send.unacknowledged), Sent: uint32(c.send.next),
		Timestamp: c.getSentTimestamp(now), GuestTimestamp: c.timestamps.recent, GuestWindow: uint16(c.send.window >> c.send.windowScale),
	}
}

func (c *Conn) getSentTimestamp(now time.Duration) uint32 {
	if !c.timestamps.isEnabled {
		return 0
	}
	return c.timestamps.read(now)
}

// RepeatAck makes the next Flush send an ACK.
func (e *Endpoint) RepeatAck() {
	e.receive.isRepeatDue = true
	e.markPending()
}
