package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// Linux 6.1 checks only the difference of a segment's two numbers against a SYN cookie. Once the
// guest has closed and forgotten its socket, a segment with that difference would open another one.

// minFinTimeout is the lowest value of Linux's tcp_fin_timeout, for which it remembers a closed socket.
const minFinTimeout = time.Second

// getCookieRange returns the two sequence numbers between which a segment may match.
func (c *Conn) getCookieRange() (low, high seqnum.Value) {
	match := c.receive.next - c.cookieDistance
	return match - cookieSequenceRange, match + cookieSequenceRange
}

// avoidCookie lowers the sequence number of a probe that may find no socket.
func (c *Conn) avoidCookie(sequence seqnum.Value) seqnum.Value {
	if low, high := c.getCookieRange(); sequence.InRange(low, high) {
		return low
	}
	return sequence
}

// socketCheck precedes an ACK or a FIN that only has its effect with matching numbers.
type socketCheck uint8

const (
	socketUnchecked socketCheck = iota
	// socketAsked follows a segment with a lowered sequence number, which a socket answers.
	socketAsked
	// socketAnswered lets the next Flush use the true number.
	socketAnswered
)

// mayLackSocket reports whether a guest that has closed in order may have forgotten the connection.
func (c *Conn) mayLackSocket(now time.Duration) bool {
	return c.state == stateTimeWait || c.receive.hasFin && now-c.receive.lastData >= minFinTimeout
}

// checkSocket returns the sequence number for an ACK or a FIN without new data.
func (c *Conn) checkSocket(sequence seqnum.Value, now time.Duration) seqnum.Value {
	// The guest keeps its socket until its FIN is acknowledged.
	if !c.mayLackSocket(now) || c.receive.acknowledged != c.receive.next || c.socketCheck == socketAnswered {
		return sequence
	}
	lowered := c.avoidCookie(sequence)
	if lowered != sequence {
		c.socketCheck = socketAsked
	}
	return lowered
}

// finishSocketCheck takes each acceptable segment, and repeats what the socket may have ignored.
func (c *Conn) finishSocketCheck() {
	if s := &c.send; c.socketCheck == socketAsked {
		c.socketCheck, c.receive.isAckDue = socketAnswered, true
		// gVisor ignores a FIN whose segment has only old bytes.
		s.isProbeDue = s.isProbeDue || len(s.flights) > 0 && s.queue.Len() == 0
	}
}

// emitDataAroundCookie is emitData with one segment for all of getCookieRange, which may repeat acknowledged bytes.
func (c *Conn) emitDataAroundCookie(start, end seqnum.Value, lastFlags header.TCPFlags, now time.Duration) (count uint32) {
	low, high := c.getCookieRange()
	switch {
	case start.InRange(low, high):
	case low.InRange(start, end):
		count = c.emitData(start, low, header.TCPFlagAck, now)
	default:
		return c.emitData(start, end, lastFlags, now)
	}
	if high.LessThan(end) {
		count += c.emitData(low, high, header.TCPFlagAck, now)
		low = high
	}
	return count + c.emitData(low, end, lastFlags, now)
}
