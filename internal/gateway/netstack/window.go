package netstack

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/gateway/engine"
	"github.com/ovgate/ovgate/internal/timerwheel"
)

// windowUpdate is the state for repeating the ACK that opens a zero window. gVisor sends it once.
type windowUpdate struct {
	wasZero     bool
	repeatsLeft uint8
	repeatAt    time.Duration
}

// trackWindow takes the window field of each outgoing packet.
func (c *conn) trackWindow(window uint16) {
	if c.update.wasZero && window > 0 {
		c.update.repeatsLeft = engine.WindowUpdateRepeatCount
		c.scheduleRepeat()
	}
	c.update.wasZero = window == 0
}

func (c *conn) scheduleRepeat() {
	c.update.repeatAt = c.engine.config.Now() + engine.MaxRetransmissionTimeout
	c.scheduleVisit()
}

// scheduleVisit makes Poll process the connection at its next window update or action of a restart.
func (c *conn) scheduleVisit() {
	var deadline time.Duration
	if c.update.repeatsLeft > 0 {
		deadline = c.update.repeatAt
	}
	if !c.isPaused {
		deadline = timerwheel.GetEarlier(deadline, c.restart.guard.GetDeadline())
	}
	if deadline != 0 && c.isActive() && (c.nextVisit == 0 || deadline+time.Millisecond <= c.nextVisit) {
		c.nextVisit = c.engine.timers.Schedule(c, deadline)
	}
}

// HandleTimer implements timerwheel.Timer.
func (c *conn) HandleTimer() {
	if c.nextVisit != 0 && c.nextVisit <= c.engine.config.Now() {
		c.nextVisit = 0
		c.engine.markReady(c)
	}
}

// repeatWindowUpdate has nothing to send if a data packet carried the update, since gVisor retransmits that.
func (c *conn) repeatWindowUpdate() {
	if update := &c.update; update.repeatsLeft > 0 && c.isActive() && c.engine.config.Now() >= update.repeatAt {
		update.repeatsLeft--
		c.transmitPacket(c.lastAck)
		c.scheduleRepeat()
	}
}

// makeAckAcceptable moves a bare ACK to the only sequence number that a guest with a zero window
// accepts. gVisor uses SND.NXT, which lies beyond a window that has shrunk (RFC 7323, section 2.4).
func (c *conn) makeAckAcceptable(segment header.TCP) {
	if !c.isGuestWindowZero || segment.Flags() != header.TCPFlagAck || len(segment.Payload()) > 0 {
		return
	}
	// The checksum's update follows RFC 1624.
	sequenceField := segment[header.TCPSeqNumOffset:header.TCPAckNumOffset]
	sum := checksum.Combine(^segment.Checksum(), ^checksum.Checksum(sequenceField, 0))
	segment.SetSequenceNumber(uint32(c.highestAck))
	segment.SetChecksum(^checksum.Checksum(sequenceField, sum))
}
