package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// A restore on the guest's own host changes no location, so only the guest's segments can begin a check of its lineage
// (journal/bugs/restore-on-the-same-host-splices-a-stream.md).

// maxReorderDelay is the time by which later data may overtake a bare ACK without causing a check.
const maxReorderDelay = 500 * time.Millisecond

// precedesLastData reports whether the guest's own clock and its numbers both put in well before its last new data.
func (c *Conn) precedesLastData(in *incoming, now time.Duration) bool {
	return in.hasTimestamp && c.write.timestamp != 0 && subtractTimestamps(c.write.timestamp, in.timestamp) > maxReorderDelay &&
		(in.getPayloadEnd().LessThan(c.getLeastAckSequence()-1) || c.isOutdated(in, now))
}

// getLeastAckSequence returns the least sequence number of a true successor's bare ACK.
func (c *Conn) getLeastAckSequence() seqnum.Value {
	if c.receive.isGuestBacklogged {
		return c.receive.next - WindowUnit // Linux lowers it to the window's edge, which the scale rounds down.
	}
	return c.receive.next
}

// hasLostOutput reports whether in is a bare ACK that has left the guest after its last data, and yet precedes the end of that.
// A true successor lowers the sequence number of an ACK only to the edge of a window that has shrunk.
func (c *Conn) hasLostOutput(in *incoming) bool {
	l, least := &c.lineage, c.receive.next-1
	if c.write.hasSentBulk {
		least -= WindowUnit // The scale rounds down the edge of a window that the guest may have filled.
	}
	return l.isWindowUnshrunk && c.isGuestLinux && len(in.payload) == 0 && in.flags == header.TCPFlagAck && in.sequence.LessThan(least) &&
		in.hasTimestamp && l.guestTimestamp != 0 && subtractTimestamps(in.timestamp, l.guestTimestamp) > 0
}

// recordRepairWindow takes the fields of each segment that a repair may have changed.
func (c *Conn) recordRepairWindow(acknowledgment seqnum.Value, window uint16) {
	if roundedEdge := acknowledgment.Add((seqnum.Size(window) + 1) << c.receive.windowScale); roundedEdge.LessThanEq(c.receive.advertisedEdge) {
		c.lineage.isWindowUnshrunk = false
	}
}

// detectRestore takes each segment before it is processed.
func (c *Conn) detectRestore(in *incoming, now time.Duration) {
	if l := &c.lineage; l.awaitsBareAck && c.hasLostOutput(in) {
		c.CheckLineage(ovgatev1.LineageCheck_LINEAGE_CHECK_STRICT, now)
		l.isRolledBack = c.IsCheckingLineage()
	} else if c.receive.next.LessThanEq(in.sequence) {
		l.awaitsBareAck = false
	}
	if in.flags&^header.TCPFlagPsh != header.TCPFlagAck || !c.precedesLastData(in, now) ||
		c.state != stateSynchronized || c.send.isUnconfirmed || c.IsCheckingLineage() {
		return
	}
	wasPaused := c.isPaused
	if len(in.payload) == 0 {
		if c.CheckLineage(ovgatev1.LineageCheck_LINEAGE_CHECK_LENIENT, now); !wasPaused {
			c.startLineageProbes(now)
		}
	} else if !wasPaused && !c.isHoldingAck() {
		c.emitRepairProbe(1, now) // Data may be an agent's copy, so it only prompts a bare ACK.
	}
}

// RequestBareAck follows a Resume of a guest that may have been restored. It delays nothing.
func (c *Conn) RequestBareAck(now time.Duration) {
	c.lineage.awaitsBareAck = c.timestamps.isEnabled && !c.receive.hasFin && !c.send.isUnconfirmed
	// A repair that holds the ACK sends its own probe.
	if c.lineage.awaitsBareAck && !c.isHoldingAck() && c.send.probeCount == 0 {
		c.keepaliveAt = now
		c.KeepAlive(now)
	}
}

// RequestBareAck is Conn.RequestBareAck.
func (e *Endpoint) RequestBareAck() {
	e.Conn.RequestBareAck(e.stack.config.Now())
	e.markPending()
}
