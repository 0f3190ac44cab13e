package conntrack

import (
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

const (
	// maxResetDistance exceeds a gateway's receive window, and so the distance from its ACK to a socket's RST.
	maxResetDistance = 4 << 20
	// tickleDistance puts a tickle below the socket's window and inside a firewall's. With a distance
	// of a few bytes, a listener could take the tickle for a SYN cookie once the socket is closed.
	tickleDistance = 1021
)

// TrackGatewayNumbers records the numbers of a segment with the ACK flag that TrackInbound has had.
func (table *Table) TrackGatewayNumbers(key Key, sequence, ack seqnum.Value) {
	if value, found := table.entries[key]; found {
		value.gatewaySequence, value.gatewayAck, value.hasGatewayNumbers = sequence, ack, true
		table.entries[key] = value
	}
}

// IsOpenAt reports whether the Table has the connection, the gateway has not reset it, and the guest's
// sequence number may be inside the gateway's window. After both FINs, data may still be unacknowledged.
func (table *Table) IsOpenAt(key Key, sequence seqnum.Value) bool {
	value, found := table.entries[key]
	return found && !value.isReset && (!value.hasGatewayNumbers || value.isNearGatewayAck(sequence))
}

func (value entry) isNearGatewayAck(sequence seqnum.Value) bool {
	return sequence.InRange(value.gatewayAck-maxResetDistance, value.gatewayAck+maxResetDistance)
}

// GetTickleNumbers returns the numbers of a tickle ACK that passes the guest's firewall and that its
// socket must answer. It has them only for a dead connection: a firewall's RST for such a tickle
// would be in sequence, and a live gateway would end the session.
func (table *Table) GetTickleNumbers(key Key) (sequence, ack seqnum.Value, isKnown bool) {
	value := table.entries[key]
	sequence, ack = value.gatewaySequence, value.gatewayAck
	if value.guestAck != 0 {
		sequence = value.guestAck
	}
	if value.guestSentAt != 0 && ack.LessThan(value.guestNext) {
		ack = value.guestNext
	}
	return sequence - tickleDistance, ack, value.isDead() && value.hasGatewayNumbers
}

// isFromSocket excludes the segments of a handshake, and RSTs.
func isFromSocket(flags header.TCPFlags) bool {
	return flags&(header.TCPFlagSyn|header.TCPFlagRst|header.TCPFlagAck) == header.TCPFlagAck
}

// TrackSocketAnswer takes a guest's segment on a dead connection, and reports whether it is the socket's first.
// That one gives later tickles their numbers, and restarts the rounds of ListResets: a slow guest may
// answer after the last round, and the RST for its answer may be lost.
func (table *Table) TrackSocketAnswer(key Key, flags header.TCPFlags, sequence, ack seqnum.Value) (isFirst bool) {
	value := table.entries[key]
	if !value.isDead() || value.isDisowned() || value.hasSocketAnswer || !isFromSocket(flags) {
		return false
	}
	value.hasSocketAnswer, value.resetCount = true, 1
	if !value.hasGatewayNumbers {
		value.gatewaySequence, value.gatewayAck, value.hasGatewayNumbers = ack, sequence, true
	}
	table.entries[key] = value
	return true
}

// TrackStrayReset reports whether a guest's segment on a live connection is a RST that need not come
// from the socket. A NAT or a firewall sends one for a tickle or an old duplicate that is outside its
// window. The owner does not pass such a segment to TrackOutbound.
func (table *Table) TrackStrayReset(key Key, flags header.TCPFlags, sequence seqnum.Value) (isStray bool) {
	if !flags.Contains(header.TCPFlagRst) {
		return false
	}
	value, found := table.entries[key]
	switch {
	case !found || value.isDead():
		return false
	case value.hasGatewayNumbers:
		return !value.isNearGatewayAck(sequence)
	case value.idleCount > idleSweepCount && value.resetCount == 0:
		value.idleCount = refusedIdleCount
		table.entries[key] = value
		return true
	}
	return value.resetCount > 0 || !flags.Contains(header.TCPFlagAck)
}
