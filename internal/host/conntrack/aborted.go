package conntrack

import (
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// abortedSweepCount sweeps outlast a SYN cookie, which Linux accepts for up to two minutes.
const abortedSweepCount = 5

// abortRecord outlasts the entry of its connection.
type abortRecord struct {
	initialSequence     seqnum.Value
	remainingSweepCount uint8
}

// TrackAbort takes a guest's segment before TrackOutbound, and records it if it is the RST of a socket that has
// received data. If the gateway misses that RST, its retransmission can match a SYN cookie, and the
// guest would read the data again on a new socket.
func (table *Table) TrackAbort(key Key, flags header.TCPFlags, sequence, ack seqnum.Value) {
	if !flags.Contains(header.TCPFlagRst | header.TCPFlagAck) {
		return
	}
	value := table.entries[key]
	// A firewall's RST for an old duplicate has old numbers.
	isCurrent := value.hasGatewayNumbers && value.gatewayAck.LessThanEq(sequence) && (value.guestAck == 0 || value.guestAck.LessThanEq(ack))
	if !isCurrent || value.isDead() || ack == value.initialSequence+1 {
		return
	}
	if table.aborted == nil {
		table.aborted = map[Key]abortRecord{}
	}
	table.aborted[key] = abortRecord{initialSequence: value.initialSequence, remainingSweepCount: abortedSweepCount}
}

// RejectAfterAbort reports whether the owner must answer a gateway's segment as a closed port would,
// instead of delivering it. A SYN with another sequence number begins a new connection.
func (table *Table) RejectAfterAbort(key Key, flags header.TCPFlags, sequence seqnum.Value) bool {
	record, isAborted := table.aborted[key]
	if isAborted && flags.Contains(header.TCPFlagSyn) && sequence != record.initialSequence {
		delete(table.aborted, key)
		return false
	}
	return isAborted && !flags.Contains(header.TCPFlagRst)
}

// IsOldFirstSegment reports whether a gateway's segment with the ACK flag is a late duplicate of the one that followed the SYN
// of a closed connection, which a listener would take for a SYN cookie. A retransmission has the current acknowledgment number.
func (table *Table) IsOldFirstSegment(key Key, sequence, ack seqnum.Value) bool {
	value := table.entries[key]
	return value.flags&flagsClosed == flagsClosed && sequence == value.initialSequence+1 && value.hasGatewayNumbers && ack.LessThan(value.gatewayAck)
}

// IsClosed reports whether the connection has had both FINs or the gateway's RST.
func (table *Table) IsClosed(key Key) bool {
	return table.entries[key].flags&flagsClosed == flagsClosed
}

func (table *Table) sweepAborted() {
	for key, record := range table.aborted {
		record.remainingSweepCount--
		if table.aborted[key] = record; record.remainingSweepCount == 0 {
			delete(table.aborted, key)
		}
	}
	if len(table.aborted) == 0 {
		table.aborted = nil
	}
}
