package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// A guest can be without a connection that the gateway has, and send nothing that would show it: it has
// lost the socket in a reboot, or it dropped the last ACK of the handshake because its accept queue
// was full. A connection is unconfirmed until the guest's first segment after its SYN-ACK
// (journal/silent-guests.md).
const (
	// keepaliveDelay is the guest's silence before the first keepalive probe.
	keepaliveDelay = time.Minute
	// halfClosedKeepaliveDelay applies after either FIN, when netfilter in the guest keeps the
	// connection for only 60 s (nf_conntrack_tcp_timeout_close_wait).
	halfClosedKeepaliveDelay = 20 * time.Second
	// keepaliveInterval exceeds Linux's tcp_invalid_ratelimit of 500 ms.
	keepaliveInterval = time.Second
	// After the short repeats, the ACK of an unconfirmed connection is repeated at half of its age, up to this interval.
	maxConfirmationInterval = 4 * time.Second
	// cookieSequenceRange is the distance from the true sequence number at which no ACK matches a SYN
	// cookie any more. Linux takes a smaller distance for another MSS, and accepts a shifted stream.
	cookieSequenceRange = 8
)

// confirmConnection takes an acceptable segment with a current acknowledgment as proof that the guest has the connection.
func (c *Conn) confirmConnection(now time.Duration) {
	c.keepaliveAt = now + keepaliveDelay
	if c.send.hasSentFin || c.receive.hasFin {
		c.keepaliveAt = now + halfClosedKeepaliveDelay
	}
	if c.send.isUnconfirmed {
		c.send.isUnconfirmed, c.otherSynAcks = false, nil
		c.receive.repeatsLeft, c.receive.timerAt = 0, 0
	}
}

// mayBeFromRequestSocket reports whether in is the ACK with which a listener answers an unacceptable
// segment, such as a SYN that its repetition has overtaken. It confirms nothing, and its timestamp must
// not be echoed: Linux completes a handshake only with that of a SYN-ACK. The answer to a keepalive
// probe is exempt, since it is all that an idle guest sends, and a request socket lasts about a minute.
func (c *Conn) mayBeFromRequestSocket(in *incoming) bool {
	s := &c.send
	answersKeepalive := s.probeCount > 0 && s.queue.Len() == 0 && len(s.flights) == 0
	return in.flags == header.TCPFlagAck && len(in.payload) == 0 && in.sequence == c.receive.next && in.acknowledgment == s.unacknowledged && !answersKeepalive
}

// KeepAlive makes the next Flush probe a guest that has been silent for keepaliveDelay, and calls
// Owner.OnTimeout if the previous probe had no answer. The owner calls it every few seconds. It
// reports whether a probe is due.
//
// After the guest's FIN, a probe only makes the host repeat a lost abort while it still has the record.
// A guest that has closed in order need not answer, and its RST ends the probes.
func (c *Conn) KeepAlive(now time.Duration) bool {
	s := &c.send
	if now < c.keepaliveAt || c.state != stateSynchronized || c.isPaused || s.queue.Len() > 0 || len(s.flights) > 0 {
		return false
	}
	if c.receive.hasFin {
		s.isProbeDue, c.keepaliveAt = true, now+halfClosedKeepaliveDelay
		return true
	}
	isUnanswered := s.probeCount > 0
	s.isProbeDue, s.probeCount = true, 1
	c.keepaliveAt = now + keepaliveInterval
	if isUnanswered {
		c.owner.OnTimeout()
	}
	return true
}

// KeepAlive is Conn.KeepAlive.
func (e *Endpoint) KeepAlive() {
	if e.Conn.KeepAlive(e.stack.config.Now()) {
		e.markPending()
	}
}

// GetProbeNumbers returns the sequence and acknowledgment numbers of an ACK that the guest must answer,
// and that its firewall accepts. They remain valid after Abort.
func (c *Conn) GetProbeNumbers() (sequence, acknowledgment uint32) {
	return uint32(c.avoidCookie(c.send.getProbeSequence())), uint32(c.receive.next)
}

// GetHandshakeEnd reports whether the connection awaits its SYN-ACK, and returns the sequence number after the SYN.
func (c *Conn) GetHandshakeEnd() (sequence uint32, isAwaited bool) {
	return uint32(c.send.next), c.state == stateSynSent
}

// getProbeSequence returns an old sequence number, which makes the guest repeat its ACK and window.
func (s *sender) getProbeSequence() seqnum.Value {
	if s.isUnconfirmed {
		return s.unacknowledged - cookieSequenceRange
	}
	return s.unacknowledged - 1
}

// mustAwaitConfirmation keeps every segment at the first sequence number until the guest has the
// connection. A listener would reset a later one, or take it for the first.
func (s *sender) mustAwaitConfirmation() bool { return s.isUnconfirmed && len(s.flights) > 0 }

// getFirstSegmentRange returns the outstanding sequence numbers that fit in one segment. A FIN takes no room in it.
func (s *sender) getFirstSegmentRange() (start, end seqnum.Value) {
	if min(s.getOutstanding(), int32(s.queue.Len())) > s.mss {
		return s.unacknowledged, s.unacknowledged.Add(seqnum.Size(s.mss))
	}
	return s.unacknowledged, s.next
}

// getConfirmationTime returns the time after now at which an unconfirmed connection repeats its ACK.
func (c *Conn) getConfirmationTime(now time.Duration) time.Duration {
	handshakeTime := c.receive.lastData
	age := repeatInterval << (shortRepeatCount - 1)
	for handshakeTime+age <= now {
		age += c.spreadInterval(min(age/2, maxConfirmationInterval))
	}
	return handshakeTime + age
}

// spreadInterval shortens interval by a share of up to a half that is constant for the connection.
// Connections that overflowed an accept queue together would otherwise do so at every attempt.
func (c *Conn) spreadInterval(interval time.Duration) time.Duration {
	return interval - interval*time.Duration(uint8(c.timestamps.offset))/512
}
