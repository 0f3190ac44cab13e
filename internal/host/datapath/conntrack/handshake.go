package conntrack

import (
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// A gateway follows the last ACK of a handshake with a probe, and abandons the handshake if a listener resets that
// probe. The network can reorder these packets, so that a listener both resets the probe and opens a socket.
// The guest's device keeps their order, so the agent drops what is out of order (journal/handshake-order.md).

// handshake is the part of an abortRecord that only the host of the SYN has. It is not encoded.
type handshake struct {
	// isOpening lasts from the SYN until the guest's first segment that is neither a SYN-ACK nor a RST.
	isOpening bool
	// refusedSequence is the sequence number of the listener's last RST, or 0.
	refusedSequence seqnum.Value
}

// isAbandonedSYN reports whether sequence is that of an earlier handshake of the record's connection. A stateful
// firewall in the guest would track that handshake again, and drop the segments of the present one.
func (record abortRecord) isAbandonedSYN(sequence seqnum.Value) bool {
	distance := sequence - record.initialSequence
	return record.initialSequence != 0 && distance != 0 && distance%packet.HandshakeDistance == 0 && distance <= packet.MaxAbandonedHandshakeCount*packet.HandshakeDistance
}

// isOutOfOrder reports whether a gateway's segment is a probe before its ACK, or the ACK of a handshake that the
// listener has refused or the gateway has abandoned. The gateway repeats both until the guest answers.
func (record abortRecord) isOutOfOrder(flags header.TCPFlags, sequence, ack seqnum.Value) bool {
	if !record.isOpening || flags != header.TCPFlagAck {
		return false
	}
	switch start := record.initialSequence + 1; sequence {
	case start - cookieSequenceRange:
		return record.gatewayAck == 0
	case start:
		return ack == record.refusedSequence
	}
	return record.isAbandonedSYN(sequence - 1)
}

// TrackHandshake takes a guest's segment before TrackOutbound.
func (table *Table) TrackHandshake(key Key, flags header.TCPFlags, sequence seqnum.Value) {
	record := table.aborted[key]
	switch {
	case !record.isOpening:
		return
	case isFromSocket(flags):
		record.handshake = handshake{}
		if value, isTracked := table.entries[key]; isTracked {
			value.guestStart = sequence
			table.entries[key] = value
		}
	case flags == header.TCPFlagRst:
		record.refusedSequence = sequence
	}
	table.aborted[key] = record
}

// IsFirstFlight reports whether the gateway has acknowledged no byte of the guest, whose segment begins at sequence.
func (table *Table) IsFirstFlight(key Key, sequence seqnum.Value) bool {
	start := table.aborted[key].gatewayAck
	return start != 0 && (sequence == start || table.entries[key].gatewayAck == start)
}

// IsFirstSegment reports whether sequence is that of the guest's first byte. It needs the handshake on this host, but no record.
func (table *Table) IsFirstSegment(key Key, sequence seqnum.Value) bool {
	start := table.entries[key].guestStart
	return start != 0 && sequence == start
}
