package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// A guest drops the last ACK of a handshake if its accept queue is full. With a SYN cookie it then has no
// state, and would reset the first payload, which must not match the cookie (cookie_match.go). So no payload is
// sent until the guest has answered a probe (journal/syn-cookies.md).

const (
	// maxHandshakeCount bounds the handshakes with a guest that resets each probe. Their delays add up to at least 15 s.
	maxHandshakeCount = 64
	// maxRefusalDelay is the time after a handshake in which the network may still deliver the RST for a probe.
	maxRefusalDelay = 10 * time.Second
	// probeAnswerTimeout covers at least ten probes from the handshake on. A resume restarts it.
	probeAnswerTimeout = 2 * time.Second
)

// sendConfirmationProbe follows each copy of the handshake's ACK. Its byte from before the stream exempts the
// answer from tcp_invalid_ratelimit. A socket answers with an ACK, and so does a request socket, as
// with TCP_DEFER_ACCEPT. A listener without either answers with a RST.
func (c *Conn) sendConfirmationProbe(now time.Duration) {
	if c.send.awaitsProbeAnswer {
		c.emitProbe(1, 1, now)
	}
}

// deferHandshakeAck extends the expired timer for a copy of the handshake's ACK while the original may wait in the network.
// Each copy and its answer take four packets, and new sessions arrive when a link is busiest.
func (c *Conn) deferHandshakeAck(now time.Duration) bool {
	r := &c.receive
	if !c.send.awaitsProbeAnswer || !c.owner.IsInTransit(r.lastData) {
		return false
	}
	r.timerAt = now + min((now-r.lastData)/4, minRetransmissionTimeout)
	return true
}

// handleProbeAnswer lets the stream begin. Its segments replace the short repeats of the handshake's ACK.
func (c *Conn) handleProbeAnswer() {
	if s := &c.send; s.awaitsProbeAnswer {
		s.awaitsProbeAnswer, s.isProbeDue = false, false
		s.timerAt, s.backoff = 0, 0
		c.receive.repeatsLeft, c.receive.timerAt, c.otherSynAcks = 0, 0, nil
	}
}

// isProbeRefusal reports whether in, a RST in sequence, comes from a listener. A socket's abort has the ACK flag.
func (c *Conn) isProbeRefusal(in *incoming) bool {
	return c.send.awaitsProbeAnswer && !in.flags.Contains(header.TCPFlagAck) && c.handshakeCount < maxHandshakeCount
}

// isHandshakeIgnored reports whether the guest has answered no probe for probeAnswerTimeout, although its host answers.
// Its stateful firewall may track another handshake, or await a SYN-ACK, and then drops every ACK.
func (c *Conn) isHandshakeIgnored(now time.Duration) bool {
	return c.send.awaitsProbeAnswer && now >= c.probeAnswerDeadline && c.handshakeCount < maxHandshakeCount &&
		!c.owner.IsInTransit(c.probeAnswerDeadline-probeAnswerTimeout/2)
}

// abandonIgnoredHandshake resets the last handshakes, any of which the firewall may track. Netfilter ignores
// a SYN whose sequence number is below that of an open handshake.
func (c *Conn) abandonIgnoredHandshake(now time.Duration) {
	for index := range seqnum.Value(min(c.handshakeCount, packet.MaxAbandonedHandshakeCount)) {
		c.emitSegment(segment{sequence: c.send.next + index*handshakeDistance, flags: header.TCPFlagRst}, now)
	}
	c.repeatHandshake(now)
}

// mayBeLateRefusal reports whether in, a RST, can be a listener's answer to a probe that had overtaken the handshake's ACK.
// The socket's answer to a later probe may have overtaken that RST in turn.
func (c *Conn) mayBeLateRefusal(in *incoming, now time.Duration) bool {
	r := &c.receive
	return !c.send.awaitsProbeAnswer && !in.flags.Contains(header.TCPFlagAck) && r.next == r.first && now-r.lastData < maxRefusalDelay
}

// verifyReset sends a probe that acknowledges RCV.NXT-1. A guest without the connection takes the sequence number of its
// RST from that, so the RST is known to be new. If either packet is lost, a retransmission or a keepalive probe causes another.
func (c *Conn) verifyReset(now time.Duration) {
	c.keepaliveAt = now
	if !c.isPaused {
		fields := repairAck{acknowledgment: c.receive.next - 1, window: c.receive.getWindow()}
		sequence := c.avoidCookie(c.send.unacknowledged-1, fields.acknowledgment)
		c.emitSegment(segment{sequence: sequence, flags: header.TCPFlagAck, payloadSize: 1, repair: &fields}, now)
	}
}

// isFromEarlierHandshake reports whether in comes from a socket that the late ACK of an abandoned handshake has
// opened. That socket gets all segments of the present handshake, so the listener neither completes nor refuses it.
func (c *Conn) isFromEarlierHandshake(in *incoming) bool {
	distance := in.acknowledgment - c.send.unacknowledged
	return c.send.awaitsProbeAnswer && distance != 0 && distance%handshakeDistance == 0 && c.handshakeCount < maxHandshakeCount
}

// repeatHandshake follows a handshake that has opened no socket. The guest has no byte of the stream, and the owner none of the guest's.
// The delay separates the connections that have overflowed an accept queue together.
func (c *Conn) repeatHandshake(now time.Duration) {
	previous := c.send
	c.send = newSender(previous.next-1-handshakeDistance, c.getMTU())
	c.send.queue, c.send.isFinQueued, c.send.retransmissionCount = previous.queue, previous.isFinQueued, previous.retransmissionCount
	delay := min(minProbeTimeout<<min(c.handshakeCount-1, 7), MaxRetransmissionTimeout)
	c.send.timer, c.send.timerAt = timerHandshake, now+c.spreadInterval(delay)
	c.timestamps = timestamps{offset: c.timestamps.offset}
	c.state, c.isGuestEstablished, c.receive.timerAt = stateSynSent, false, 0
	c.repair, c.otherSynAcks = nil, nil
}
