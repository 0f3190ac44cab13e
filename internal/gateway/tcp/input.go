package tcp

import (
	"math"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// challengeInterval limits the answers to unacceptable segments without data, which ends an
// exchange of ACKs between two confused ends. It is shorter than any peer's window probe interval.
const challengeInterval = 100 * time.Millisecond

// Input processes an IPv4 packet of this connection, which must hold at least a minimal TCP
// header and no padding. The steps are those of RFC 9293, section 3.10.7.4.
func (c *Conn) Input(packet []byte, now time.Duration) {
	c.isLastSegmentCurrent = false
	var in incoming
	if c.state == stateClosed || !c.parseSegment(packet, &in) {
		return
	}
	if c.detectRestore(&in, now); c.IsCheckingLineage() {
		c.inputCheckedSegment(&in, now)
	} else {
		c.inputSegment(&in, now)
	}
}

func (c *Conn) inputSegment(in *incoming, now time.Duration) {
	c.isLastSegmentCurrent = c.state == stateSynSent || c.send.isUnconfirmed
	if c.preloadEnd != 0 {
		c.send.handlePreloadDelivery(now) // The guest's ACK can overtake the announcement of the resume.
	}
	if c.otherSynAcks != nil {
		c.selectOtherSynAck(in, now)
	}
	if c.send.isUnconfirmed && !c.isGuestEstablished && c.mayBeFromRequestSocket(in) {
		c.handleProbeAnswer()
		c.observeEmptyAnswer()
		c.send.handleAck(in, c.hasSACK, now) // It may open the window.
		return
	}
	c.observeSegment(in, now)
	switch {
	case c.state == stateSynSent:
		c.handleSynSent(in, now)
	case in.flags.Contains(header.TCPFlagRst):
		c.handleReset(in, now)
	case c.state == stateTimeWait && in.flags.Contains(header.TCPFlagSyn|header.TCPFlagAck) && !c.isPaused:
		// A late duplicate of the SYN has reached the guest's listener. An ACK would not end that handshake.
		c.emitSegment(segment{sequence: in.acknowledgment, flags: header.TCPFlagRst}, now)
	case in.flags.Contains(header.TCPFlagSyn):
		c.receive.isAckDue = true // RFC 5961, section 4.2. It also repeats a lost handshake ACK.
		c.recordOtherSynAck(in)
	case !in.flags.Contains(header.TCPFlagAck):
	case c.isFromEarlierHandshake(in):
		c.repeatHandshake(now) // The socket answers the SYN too, and then gets a RST.
	case !c.isAcceptable(in, now):
		if len(in.payload) > 0 || in.flags.Contains(header.TCPFlagFin) || now >= c.receive.nextChallenge {
			c.receive.isAckDue, c.receive.nextChallenge = true, now+challengeInterval
		}
	case c.state == stateTimeWait:
		c.finishSocketCheck()
	case c.state == stateSynchronized:
		c.finishSocketCheck()
		c.isLastSegmentCurrent = c.send.unacknowledged.LessThanEq(in.acknowledgment)
		if c.isLastSegmentCurrent {
			c.confirmConnection(now)
			c.recordSocketState(in)
		}
		c.handleSegment(in, now)
	}
}

// IsLastSegmentCurrent reports whether the last Input has shown a guest that can continue the
// connection. One that was reverted to a snapshot answers too, but with old numbers.
func (c *Conn) IsLastSegmentCurrent() bool { return c.isLastSegmentCurrent }

// handleReset follows RFC 5961, section 3.2. TIME-WAIT ignores a RST (RFC 1337).
func (c *Conn) handleReset(in *incoming, now time.Duration) {
	receive := &c.receive
	c.recordOtherRefusal(in)
	switch {
	case c.state == stateTimeWait:
	case in.sequence == receive.next && c.isProbeRefusal(in):
		if !c.mayAcceptOtherSynAck() {
			c.repeatHandshake(now)
		}
	case in.sequence == receive.next && c.mayBeLateRefusal(in, now):
		c.verifyReset(now)
	case in.sequence == receive.next-1 && c.mayBeLateRefusal(in, now):
		c.finishConnection(stateClosed, ErrReset) // It answers verifyReset.
	case in.sequence == receive.next && receive.hasFin && c.send.queue.Len() == 0 && !in.flags.Contains(header.TCPFlagAck):
		// An abort has the ACK flag. Without it, a guest that has closed in order and forgotten its socket
		// answers a probe or the ACK of a resume, which changes nothing, or the FIN, which completes the connection.
		receive.repeatsLeft, c.keepaliveAt = 0, math.MaxInt64
		c.socketProbeAt = math.MaxInt64
		if c.send.isFinQueued {
			c.finishConnection(stateClosed, nil)
		}
	case in.sequence == receive.next:
		c.finishConnection(stateClosed, ErrReset)
	case in.sequence.InRange(receive.next-1, receive.edge+1):
		c.repair = nil
		receive.isAckDue = true
		receive.repeatAck(shortRepeatCount)
	}
}

// isAcceptable checks the timestamp (RFC 7323, section 5.3), the sequence number and the
// acknowledgment number (RFC 5961, section 5.2). For the sake of its acknowledgment, it accepts a
// segment at the edge of a zero window, and a bare ACK from a guest that has sent beyond the edge.
func (c *Conn) isAcceptable(in *incoming, now time.Duration) bool {
	isOld := in.hasTimestamp && now < c.timestamps.validUntil && int32(in.timestamp-c.timestamps.recent) < 0
	// Both ends of the segment derive from one signed offset: modular comparisons are ambiguous at a distance of 2^31.
	offset := int64(int32(in.sequence - c.receive.next))
	maxOffset := int64(c.receive.next.Size(c.receive.edge))
	if len(in.payload) == 0 && !in.flags.Contains(header.TCPFlagFin) {
		maxOffset += MaxWindow
	}
	return !isOld && offset+int64(len(in.payload)) >= 0 && offset <= maxOffset &&
		in.acknowledgment.InRange(c.send.unacknowledged-seqnum.Value(c.send.maxWindow), c.send.next+1)
}

func (c *Conn) handleSegment(in *incoming, now time.Duration) {
	if c.timestamps.isEnabled && in.hasTimestamp && in.sequence.LessThanEq(c.receive.acknowledged) {
		if c.repair != nil && subtractTimestamps(in.timestamp, c.timestamps.recent) < 0 {
			// The guest's clock has stepped back at a resume. The repair would restore the value from before that.
			c.repair.timestamp = in.timestamp
		}
		c.timestamps.recent, c.timestamps.validUntil = in.timestamp, now+timestampLifetime
	}
	c.recordLineage(in, now)
	previous := c.send.unacknowledged
	if count := c.send.handleAck(in, c.hasSACK, now); c.send.unacknowledged != previous {
		c.owner.OnAcknowledged(count)
	}
	if c.state == stateSynchronized && (len(in.payload) > 0 || in.flags.Contains(header.TCPFlagFin)) {
		c.observeSender(in)
		c.receiveData(in, now)
		c.updateGapTimer(now)
	}
	if c.state == stateSynchronized && c.receive.hasFin && c.send.isFinAcknowledged {
		final := stateTimeWait
		if c.isPassiveClose {
			final = stateClosed
		}
		c.finishConnection(final, nil)
	}
}

// IsFinAcknowledged reports whether the guest has acknowledged the whole stream. Owner.OnAcknowledged
// announces that, with a count of zero if no data was outstanding.
func (c *Conn) IsFinAcknowledged() bool { return c.send.isFinAcknowledged }
