package conntrack

import (
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// The last ACK of a handshake matches a SYN cookie for two minutes. Once the guest has closed its socket,
// a duplicate would open another one, which reads a duplicate of the request. So each SYN begins a
// record, whose gatewayAck is that of the handshake's ACK, or 0 before it.

// recordState is encoded in the bits of flagsClosed.
type recordState uint8

const (
	stateOpen recordState = iota
	// stateReset follows the gateway's RST.
	stateReset
	// stateClosed follows both FINs, once the gateway has acknowledged more than the SYN-ACK.
	stateClosed
	// stateAborted follows the guest's RST.
	stateAborted
)

// cookieSequenceRange covers the sequence numbers that Linux takes for the same cookie with another MSS.
const cookieSequenceRange = 8

// IsLateDuplicate reports whether a gateway's segment repeats the SYN of an abandoned handshake or of an established
// connection, is out of order in a handshake, or matches the cookie of an ended connection. A gateway's tickles never match.
func (table *Table) IsLateDuplicate(key Key, flags header.TCPFlags, sequence, ack seqnum.Value) bool {
	switch record := table.aborted[key]; {
	case flags.Contains(header.TCPFlagSyn) && record.isAbandonedSYN(sequence), record.isOutOfOrder(flags, sequence, ack):
		return true
	case record.gatewayAck == 0 || flags.Contains(header.TCPFlagRst):
		return false
	case flags.Contains(header.TCPFlagSyn):
		return sequence == record.initialSequence
	default:
		hasEnded := record.state == stateClosed || record.state == stateReset
		return hasEnded && ack == record.gatewayAck && sequence.InWindow(record.initialSequence+1, cookieSequenceRange)
	}
}

// TrackProgress takes a gateway's segment other than a SYN after TrackInbound. It returns the
// encoding of the connection's record if that has changed, and otherwise nil.
func (table *Table) TrackProgress(key Key, flags header.TCPFlags, sequence, ack seqnum.Value) (encoded []byte) {
	record, found := table.aborted[key]
	if !found || record.state != stateOpen {
		return nil
	}
	value, isReset := table.entries[key], flags.Contains(header.TCPFlagRst)
	switch {
	case record.gatewayAck == 0:
		if isReset || sequence != record.initialSequence+1 {
			return nil
		}
		record.gatewayAck = ack
	case isReset:
		// A RST with other numbers is for an older connection on the same ports.
		isCurrent := flags.Contains(header.TCPFlagAck) && (value.isNearGatewayAck(ack) || ack.InWindow(record.gatewayAck, maxResetDistance)) ||
			value.guestAck != 0 && sequence == value.guestAck
		if !isCurrent {
			return nil
		}
		record.state = stateReset
	case value.flags&flagsClosed == flagsClosed && ack != record.gatewayAck:
		record.state = stateClosed
	default:
		return nil
	}
	return table.updateRecord(key, record)
}

func (table *Table) updateRecord(key Key, record abortRecord) (encoded []byte) {
	table.addAbort(key, record)
	encoded = appendAbort(nil, key, record)
	value := table.entries[key]
	if value.incarnation == 0 {
		return encoded
	}
	// An agent without flagAborted keeps only the last encoding of a key.
	return AppendConnection(encoded, key, value.incarnation)
}
