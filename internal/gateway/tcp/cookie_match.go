package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// A listener opens a socket for each segment that matches its SYN cookie, also after the connection's
// first socket has ended, and the guest would read that segment's payload again. So no segment with payload
// and no probe matches: it begins up to 15 bytes earlier, which a socket trims and a listener resets.
// Linux 6.1 checks only the difference of the two numbers, so a match is possible anywhere in the stream.

const (
	// cookieSequenceRange is the distance from the matching sequence number at which no segment matches
	// any more. Linux takes a smaller distance for another MSS, and accepts a shifted stream.
	cookieSequenceRange = 8
	// minFinTimeout is the lowest value of Linux's tcp_fin_timeout, for which it remembers a closed socket.
	minFinTimeout = time.Second
)

// getCookieRange returns the two sequence numbers between which a segment with acknowledgment may match.
func (c *Conn) getCookieRange(acknowledgment seqnum.Value) (low, high seqnum.Value) {
	match := acknowledgment - c.cookieDistance
	return match - cookieSequenceRange, match + cookieSequenceRange
}

// avoidCookie returns the highest sequence number up to sequence that cannot match with acknowledgment.
func (c *Conn) avoidCookie(sequence, acknowledgment seqnum.Value) seqnum.Value {
	if low, high := c.getCookieRange(acknowledgment); sequence.InRange(low, high) {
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
	lowered := c.avoidCookie(sequence, c.receive.next)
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

// emitDataAroundCookie is emitData without a segment that begins inside getCookieRange.
func (c *Conn) emitDataAroundCookie(start, end seqnum.Value, lastFlags header.TCPFlags, now time.Duration) (count uint32) {
	low, high := c.getCookieRange(c.getAcknowledgment(false, now))
	// Of the segments that emitData would send, only the last one that begins before high can match.
	mss := seqnum.Size(c.send.mss)
	candidate := start.Add(min(start.Size(high-1), start.Size(end-1)) / mss * mss)
	if !candidate.InRange(low+1, high) {
		return c.emitData(start, end, lastFlags, now)
	}
	if candidate != start {
		count = c.emitData(start, low, header.TCPFlagAck, now)
	}
	return count + c.emitData(low, end, lastFlags, now)
}
