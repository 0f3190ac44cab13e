package conntrack

import (
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// A connection's first segment matches a SYN cookie for two minutes. Once the guest has closed its
// socket, a duplicate would open another one, which reads the request again. So each SYN begins a
// record, whose gatewayAck is that of the first segment, or 0 before it.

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

// IsLateDuplicate reports whether a gateway's segment repeats the SYN of an established connection, or the
// first segment of an ended one. isEmpty means that it occupies no sequence number.
func (table *Table) IsLateDuplicate(key Key, flags header.TCPFlags, sequence, ack seqnum.Value, isEmpty bool) bool {
	switch record := table.aborted[key]; {
	case record.gatewayAck == 0 || flags.Contains(header.TCPFlagRst):
		return false
	case flags.Contains(header.TCPFlagSyn):
		return sequence == record.initialSequence
	default:
		// The tickles that follow a RST can have the same numbers.
		hasEnded := record.state == stateClosed || record.state == stateReset && !isEmpty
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

// TrackAcknowledgment takes a guest's segment, and has the result of TrackProgress.
func (table *Table) TrackAcknowledgment(key Key, flags header.TCPFlags, ack seqnum.Value) (encoded []byte) {
	record := table.aborted[key]
	isFirst := record.state == stateOpen && record.gatewayAck != 0 && !record.isAcknowledged
	if !isFirst || !isFromSocket(flags) || !ack.InWindow(record.initialSequence+2, maxResetDistance) {
		return nil
	}
	record.isAcknowledged = true
	return table.updateRecord(key, record)
}

// GetCookieRange reports whether a gateway's segment must not begin between low and high. That applies to a
// first segment that the guest has acknowledged: its socket may have ended with a RST that no agent has read.
// A socket answers the changed segment with an ACK, and a listener with a RST.
func (table *Table) GetCookieRange(key Key, flags header.TCPFlags, sequence, ack seqnum.Value) (low, high seqnum.Value, isRepeated bool) {
	record := table.aborted[key]
	first := record.initialSequence + 1
	isFirst := ack == record.gatewayAck && sequence.Size(first) < cookieSequenceRange
	if record.state != stateOpen || !record.isAcknowledged || !isFirst || !isFromSocket(flags) {
		return 0, 0, false
	}
	// The numbers recur after 4 GiB, with bytes that the guest has not acknowledged.
	guestAck := table.entries[key].guestAck
	return first - cookieSequenceRange, first + cookieSequenceRange, guestAck == 0 || first.LessThan(guestAck)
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
