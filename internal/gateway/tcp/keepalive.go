package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A guest can be without a connection that the gateway has, and send nothing that would show it: it has
// lost the socket in a reboot, or it dropped the last ACK of the handshake because its accept queue
// was full. A connection is unconfirmed until a segment that only the guest's socket can have sent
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
)

// confirmConnection takes an acceptable segment with a current acknowledgment as proof that the guest has the connection.
func (c *Conn) confirmConnection(now time.Duration) {
	c.keepaliveAt = now + keepaliveDelay
	if c.send.hasSentFin || c.receive.hasFin {
		c.keepaliveAt = now + halfClosedKeepaliveDelay
	}
	if c.send.isUnconfirmed {
		c.handleProbeAnswer()
		c.send.isUnconfirmed = false
		c.receive.repeatsLeft, c.receive.timerAt = 0, 0
	}
}

// mayBeFromRequestSocket reports whether in is the ACK with which a listener answers an unacceptable
// segment, such as a probe. It does not show a socket, and its timestamp must not be echoed: Linux completes
// a handshake only with that of a SYN-ACK. Only a socket reports the probe's byte as a duplicate. The answer to a
// keepalive probe is exempt, since it is all that an idle guest without SACK sends, and a request socket lasts about a minute.
func (c *Conn) mayBeFromRequestSocket(in *incoming) bool {
	s := &c.send
	answersKeepalive := s.probeCount > 0 && !s.isFinQueued && s.queue.Len() == 0 && len(s.flights) == 0
	return in.flags == header.TCPFlagAck && len(in.payload)+len(in.sackBlocks) == 0 &&
		in.sequence == c.receive.next && in.acknowledgment == s.unacknowledged && !answersKeepalive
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
	return uint32(c.avoidCookie(c.send.unacknowledged-1, c.receive.next)), uint32(c.receive.next)
}

// GetHandshakeEnd reports whether the connection awaits its SYN-ACK, and returns the sequence number after the SYN.
func (c *Conn) GetHandshakeEnd() (sequence uint32, isAwaited bool) {
	return uint32(c.send.next), c.state == stateSynSent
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
