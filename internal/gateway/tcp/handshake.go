package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/protocol/packet"
)

const (
	// receiveWindowScale lets the window field express MaxWindow.
	receiveWindowScale = 5
	// minMSS keeps a hostile MSS option from turning a transfer into tiny packets.
	minMSS = 88
	// synTimeout is the first retransmission timeout, before any round trip is known.
	synTimeout = 100 * time.Millisecond
	// synAckTimeout is the time after which a guest repeats its SYN-ACK for the first time.
	synAckTimeout = time.Second
	// handshakeDistance keeps the SYNs of two handshakes out of each other's window, where gVisor would refuse them.
	handshakeDistance = packet.HandshakeDistance
)

// flushSyn sends the SYN if its timer is not running.
func (c *Conn) flushSyn(now time.Duration) {
	send := &c.send
	if send.timerAt != 0 {
		return
	}
	options := [...]byte{
		header.TCPOptionMSS, header.TCPOptionMSSLength, byte(send.mss >> 8), byte(send.mss),
		header.TCPOptionNOP, header.TCPOptionWS, header.TCPOptionWSLength, receiveWindowScale,
		header.TCPOptionNOP, header.TCPOptionNOP, header.TCPOptionSACKPermitted, header.TCPOptionSackPermittedLength,
	}
	c.emitSegment(segment{sequence: send.unacknowledged, flags: header.TCPFlagSyn, options: options[:]}, now)
	if len(send.flights) == 0 {
		send.flights = append(send.flights, flight{end: send.next, sentAt: now})
	} else {
		send.flights[0].isRetransmitted = true
		send.retransmissionCount++
	}
	send.timer, send.timerAt = timerRetransmission, now+c.spreadInterval(c.getSynTimeout(now))
}

// getSynTimeout doubles at each timeout. After a refused handshake, the SYN waits for room in an accept
// queue, and its repeats take the place of the ACK's, which follow at half of their age.
func (c *Conn) getSynTimeout(now time.Duration) time.Duration {
	if c.handshakeCount > 0 {
		return min(max(repeatInterval, (now-c.receive.lastData)/2), MaxRetransmissionTimeout)
	}
	return min(synTimeout<<c.send.backoff, MaxRetransmissionTimeout)
}

// handleSynSent follows RFC 9293, section 3.10.7.3.
func (c *Conn) handleSynSent(in *incoming, now time.Duration) {
	send := &c.send
	c.abandonStalledHandshake(in, now)
	switch isReset := in.flags.Contains(header.TCPFlagRst); {
	case !in.flags.Contains(header.TCPFlagAck) || len(send.flights) == 0:
		return
	case in.acknowledgment != send.next:
		// The guest still has an older connection with the same ports.
		if !isReset && !c.isPaused {
			c.emitSegment(segment{sequence: in.acknowledgment, flags: header.TCPFlagRst}, now)
			send.timerAt = min(send.timerAt, now+minProbeTimeout)
		}
		return
	case isReset && c.handshakeCount > 0:
		c.finishConnection(stateClosed, ErrReset) // The owner has had OnConnected.
		return
	case isReset:
		c.finishConnection(stateClosed, ErrRefused)
		return
	case !in.flags.Contains(header.TCPFlagSyn):
		return
	}
	c.applySynAck(in, now)
	if syn := send.flights[0]; !syn.isRetransmitted {
		send.roundTrip.addSample(now - syn.sentAt)
	}
	send.open(in)
	send.isUnconfirmed, send.awaitsProbeAnswer = true, true
	c.keepaliveAt, c.probeAnswerDeadline = now+keepaliveDelay, now+probeAnswerTimeout
	c.state = stateSynchronized
	if c.handshakeCount++; c.handshakeCount == 1 {
		c.owner.OnConnected()
	}
}

// abandonStalledHandshake changes the initial sequence number if in shows that the SYN-ACK was lost. gVisor
// answers a repeated SYN with a bare ACK, and repeats the SYN-ACK only at its backed-off timer. The
// first handshake then gets a RST, like any older connection.
func (c *Conn) abandonStalledHandshake(in *incoming, now time.Duration) {
	send := &c.send
	if in.flags != header.TCPFlagAck || in.acknowledgment != send.next || len(send.flights) == 0 || now-send.flights[0].sentAt < synAckTimeout {
		return
	}
	// A lower number stays below that of the port's next connection, as the guest's TIME-WAIT requires.
	send.unacknowledged -= handshakeDistance
	send.next -= handshakeDistance
	send.flights[0].end, send.flights[0].sentAt = send.next, now
}

// getMTU returns the size of a packet with a full segment.
func (c *Conn) getMTU() int {
	mtu := baseHeaderSize + int(c.send.mss)
	if c.timestamps.isEnabled {
		mtu += timestampOptionSize
	}
	return mtu
}

// applySynAck takes the guest's initial sequence number and options. If it replaces an earlier one, the granted window stays.
func (c *Conn) applySynAck(in *incoming, now time.Duration) {
	send, receive, mtu := &c.send, &c.receive, c.getMTU()
	window, credit := receive.next.Size(receive.edge), receive.credit
	options := header.ParseSynOptions(in.options, true)
	c.hasSACK = options.SACKPermitted
	c.timestamps.isEnabled, c.timestamps.recent = options.TS, options.TSVal
	send.offeredMSS = max(minMSS, options.MSS)
	c.SetMTU(mtu)
	receive.open(in.sequence+1, options.WS >= 0, now)
	if c.handshakeCount > 0 {
		receive.edge, receive.credit = receive.next.Add(window), credit
	}
	c.cookieDistance = receive.next - in.acknowledgment
	receive.meanSegmentSize = uint16(send.mss)
	send.windowScale = uint8(max(0, options.WS))
	c.openGuestWrite(in, options)
}

// SetMTU limits the size of the packets that the connection emits from now on, retransmissions
// included. Before the handshake it also sets the MSS that the SYN offers.
func (c *Conn) SetMTU(mtu int) {
	c.send.mss = min(int32(mtu-baseHeaderSize), int32(c.send.offeredMSS))
	if c.timestamps.isEnabled {
		c.send.mss -= timestampOptionSize
	}
}

// ReduceGuestMTU handles the guest's ICMP error "fragmentation needed" for the segment at sequence
// (RFC 1191), unless that is not outstanding (RFC 5927, section 4.1). The limit lasts as long as the connection.
func (c *Conn) ReduceGuestMTU(mtu int, sequence uint32) {
	send := &c.send
	limit := max(minMSS, mtu-baseHeaderSize)
	if c.state != stateSynchronized || limit >= int(send.offeredMSS) || !seqnum.Value(sequence).InRange(send.unacknowledged, send.next) {
		return
	}
	previousMSS := send.mss
	send.offeredMSS = uint16(limit)
	c.SetMTU(baseHeaderSize + limit)
	send.mss = min(send.mss, previousMSS)
	send.markAllLost(false)
}
