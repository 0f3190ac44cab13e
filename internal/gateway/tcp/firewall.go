package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// Netfilter passes a data packet whose ACK is a window old without tracking it. The guest's packets then
// acknowledge too much and are not tracked either, so a stateful firewall drops every ACK for their data.
// Only a packet with an old acknowledgment number can end that state (journal/bugs/held-ack-outside-a-firewalls-window.md).

// guestDuplicate is the guest's last own retransmission of acknowledged data outside a pause.
type guestDuplicate struct {
	sequence seqnum.Value
	// arrivedAt is 0 if there was none.
	arrivedAt time.Duration
}

// observeDuplicate takes such a retransmission. A second timeout of the same segment shows that the guest gets no ACK.
func (c *Conn) observeDuplicate(in *incoming, now time.Duration) {
	previous := c.lastDuplicate
	c.lastDuplicate = guestDuplicate{in.sequence, now}
	isRepeated := previous.arrivedAt > c.pausedAt && previous.sequence == in.sequence && now-previous.arrivedAt >= minGuestTimeout/2
	hasAnswered := c.isHoldingAck() && c.repair.phase != repairProbing
	if isRepeated && !hasAnswered && in.acknowledgment.InRange(c.send.unacknowledged, c.send.next+1) {
		c.resynchronizeFirewall(in.sequence, in.acknowledgment, now)
	}
}

// resynchronizeFirewall takes the guest's SND.UNA and RCV.NXT. An old ACK, which the guest ignores, shows the firewall
// the end of the gateway's data. The guest's answer to a probe then shows it the end of the guest's.
func (c *Conn) resynchronizeFirewall(guestUnacknowledged, guestReceiveNext seqnum.Value, now time.Duration) {
	fields := &repairAck{acknowledgment: guestUnacknowledged - 1, window: c.receive.getWindow()}
	c.emitSegment(segment{sequence: guestReceiveNext, flags: header.TCPFlagAck, repair: fields}, now)
	probeSequence := c.avoidCookie(c.send.unacknowledged-2, fields.acknowledgment)
	c.emitSegment(segment{sequence: probeSequence, flags: header.TCPFlagAck, payloadSize: 1, isProbe: true, repair: fields}, now)
}
