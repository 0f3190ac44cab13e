package conntrack

import (
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// abortedSweepCount sweeps outlast a SYN cookie, which Linux accepts for up to two minutes.
const abortedSweepCount = 5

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
	if table.abortedSweepCounts == nil {
		table.abortedSweepCounts = map[Key]uint8{}
	}
	table.abortedSweepCounts[key] = abortedSweepCount
}

// RejectAfterAbort reports whether the owner must answer a gateway's segment as a closed port would,
// instead of delivering it. A SYN begins a new connection.
func (table *Table) RejectAfterAbort(key Key, flags header.TCPFlags) bool {
	if flags.Contains(header.TCPFlagSyn) {
		delete(table.abortedSweepCounts, key)
	}
	return table.abortedSweepCounts[key] > 0 && !flags.Contains(header.TCPFlagRst)
}

func (table *Table) sweepAborted() {
	for key := range table.abortedSweepCounts {
		if table.abortedSweepCounts[key]--; table.abortedSweepCounts[key] == 0 {
			delete(table.abortedSweepCounts, key)
		}
	}
	if len(table.abortedSweepCounts) == 0 {
		table.abortedSweepCounts = nil
	}
}
