package tcp

import (
	"bytes"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// A busy listener can answer a SYN with a cookie, and its repetition with a request socket, which
// has another initial sequence number and shadows the cookie. The SYN-ACKs do not show which of
// them the guest will accept, and a RST for one would also end the other. So the connection
// acknowledges each, and the guest's next segment selects one. Data goes only to the selected
// one, so that two sockets cannot both read it.

// maxOtherSynAckCount bounds the memory and the packets that a guest can cause.
const maxOtherSynAckCount = 3

func (c *Conn) recordOtherSynAck(in *incoming) {
	if !c.send.awaitsProbeAnswer || !in.flags.Contains(header.TCPFlagAck) || in.acknowledgment != c.send.unacknowledged || in.sequence+1 == c.receive.next {
		return
	}
	others := slices.DeleteFunc(c.otherSynAcks, func(other incoming) bool { return other.sequence == in.sequence })
	if len(others) == maxOtherSynAckCount {
		others = slices.Delete(others, 0, 1)
	}
	others = append(others, incoming{sequence: in.sequence, acknowledgment: in.acknowledgment, timestamp: in.timestamp, options: bytes.Clone(in.options)})
	c.otherSynAcks = others
}

// recordOtherRefusal sets the RST flag of the other SYN-ACK that in, a RST, refuses.
func (c *Conn) recordOtherRefusal(in *incoming) {
	for index := range c.otherSynAcks {
		if other := &c.otherSynAcks[index]; in.sequence == other.sequence+1 {
			other.flags = header.TCPFlagRst
		}
	}
}

// mayAcceptOtherSynAck holds until the short repeats have ended and the guest has refused each other SYN-ACK.
// A slow guest's refusal of the first one can arrive after the repeats, and just before its socket's answer.
func (c *Conn) mayAcceptOtherSynAck() bool {
	return slices.ContainsFunc(c.otherSynAcks, func(other incoming) bool { return c.receive.repeatsLeft > 0 || other.flags != header.TCPFlagRst })
}

// acknowledgeOtherSynAcks follows each ACK with a probe, since a guest may have nothing to send.
func (c *Conn) acknowledgeOtherSynAcks(now time.Duration) {
	recent := c.timestamps.recent
	for _, other := range c.otherSynAcks {
		c.timestamps.recent = other.timestamp
		fields := repairAck{acknowledgment: other.sequence + 1, window: InitialWindow}
		c.emitRepairAck(fields, now)
		c.emitSegment(segment{sequence: c.send.unacknowledged - cookieSequenceRange, flags: header.TCPFlagAck, payloadSize: 1, repair: &fields}, now)
	}
	c.timestamps.recent = recent
}

// selectOtherSynAck replaces the first SYN-ACK if in continues another one.
func (c *Conn) selectOtherSynAck(in *incoming, now time.Duration) {
	send, receive := &c.send, &c.receive
	index := slices.IndexFunc(c.otherSynAcks, func(other incoming) bool { return in.sequence.InWindow(other.sequence+1, InitialWindow+1) })
	isAck := in.flags&(header.TCPFlagSyn|header.TCPFlagAck) == header.TCPFlagAck && in.acknowledgment.InRange(send.unacknowledged, send.next+1)
	if index < 0 || !isAck || in.sequence.InRange(receive.next, receive.edge+1) {
		return
	}
	c.applySynAck(&c.otherSynAcks[index], now)
	send.windowSequence = receive.next - 1
	c.otherSynAcks = nil
}
