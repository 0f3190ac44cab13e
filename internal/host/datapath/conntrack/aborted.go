package conntrack

import (
	"cmp"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	// abortedSweepCount sweeps outlast a SYN cookie, which Linux accepts for up to two minutes.
	abortedSweepCount = 5
	// halfClosedSweepCount applies between the guest's FIN and the gateway's, when only the record tells an abort
	// from an orderly close. It is three times the default host timeout, for which a gateway may be cut off.
	halfClosedSweepCount = 30
	// maxEncodedAbortCount bounds one gateway's records in a handoff. Only the newest ones matter: a
	// gateway that opens connections hears this host, and gets a lost RST at its next retransmission.
	maxEncodedAbortCount = 2048
)

// abortRecord outlasts the entry of its connection. duplicates.go has the states other than stateAborted.
type abortRecord struct {
	state                       recordState
	initialSequence, gatewayAck seqnum.Value
	// serialNumber counts the records of one gateway address.
	serialNumber        uint32
	remainingSweepCount uint8
	// requiresMatch limits the record to segments with its numbers. One from a handoff or a file may be older
	// than the key's present connection, and a RST that precedes the gateway's first segment may be a firewall's.
	requiresMatch bool
	handshake
}

func (table *Table) addAbort(key Key, record abortRecord) {
	if table.aborted == nil {
		table.aborted, table.abortCounts = map[Key]abortRecord{}, map[[4]byte]uint32{}
	}
	previous, found := table.aborted[key]
	record.serialNumber = previous.serialNumber
	// A short connection takes one number for all its states.
	if !found || table.abortCounts[key.Gateway]-previous.serialNumber >= maxEncodedAbortCount/2 {
		table.abortCounts[key.Gateway]++
		record.serialNumber = table.abortCounts[key.Gateway]
	}
	table.aborted[key] = record
}

// appendAbort encodes record as an entry that an agent without flagAborted removes at its next Sweep.
func appendAbort(buffer []byte, key Key, record abortRecord) []byte {
	return appendRecord(buffer, key, entry{
		incarnation: model.IncarnationID(record.initialSequence)<<32 | model.IncarnationID(record.gatewayAck),
		flags:       flagAborted | flagDisowned | uint8(record.state),
		idleCount:   idleSweepCount + maxProbeCount + record.remainingSweepCount,
	})
}

func decodeAbort(value entry) abortRecord {
	return abortRecord{
		state:               recordState(value.flags & flagsClosed),
		initialSequence:     seqnum.Value(value.incarnation >> 32),
		gatewayAck:          seqnum.Value(value.incarnation),
		remainingSweepCount: min(max(value.idleCount-idleSweepCount-maxProbeCount, 1), halfClosedSweepCount),
		requiresMatch:       true,
	}
}

// appendAborts starts with the oldest records, in groups of abortGroupSize for each gateway.
func (table *Table) appendAborts(buffer []byte) []byte {
	const abortGroupSize = 64
	var groups [maxEncodedAbortCount / abortGroupSize][]byte
	for key, record := range table.aborted {
		if age := table.abortCounts[key.Gateway] - record.serialNumber; age < maxEncodedAbortCount {
			groups[age/abortGroupSize] = appendAbort(groups[age/abortGroupSize], key, record)
		}
	}
	for _, group := range slices.Backward(groups[:]) {
		buffer = append(buffer, group...)
	}
	return buffer
}

// TrimEncoding shortens the connections of SplitEncoding toward maxSize bytes by its oldest abort records. It keeps every connection.
func TrimEncoding(data []byte, maxSize int) []byte {
	for len(data) > maxSize && data[flagsOffset]&flagAborted != 0 {
		data = data[RecordSize:]
	}
	return data
}

func (record abortRecord) isLaterStateOf(other abortRecord) bool {
	return record.initialSequence == other.initialSequence && other.state < record.state
}

func (table *Table) addMissingAborts(saved *Table) {
	for key, record := range saved.aborted {
		if present, found := table.aborted[key]; !found || record.isLaterStateOf(present) {
			table.addAbort(key, record)
		}
	}
}

// TrackAbort takes a guest's segment before TrackOutbound, and records it if it is the RST of a socket that has
// received data. If the gateway misses that RST, a later ACK can match a SYN cookie, and the
// guest would read the data again on a new socket. It returns the encoding of a new record, or nil.
func (table *Table) TrackAbort(key Key, flags header.TCPFlags, sequence, ack seqnum.Value) (encoded []byte) {
	if !flags.Contains(header.TCPFlagRst | header.TCPFlagAck) {
		return nil
	}
	value, found := table.entries[key]
	// A firewall's RST for an old duplicate has old numbers.
	isOld := value.hasGatewayNumbers && sequence.LessThan(value.gatewayAck) || value.guestAck != 0 && ack.LessThan(value.guestAck)
	if !found || isOld || value.isDead() || ack == value.initialSequence+1 {
		return nil
	}
	previous := table.aborted[key]
	if previous.state == stateAborted && !previous.requiresMatch {
		return nil
	}
	record := abortRecord{state: stateAborted, initialSequence: cmp.Or(value.initialSequence, previous.initialSequence), gatewayAck: value.gatewayAck, remainingSweepCount: abortedSweepCount}
	if value.flags&flagsClosed == flagGuestFin {
		record.remainingSweepCount = halfClosedSweepCount
	}
	if !value.hasGatewayNumbers {
		record.gatewayAck, record.requiresMatch = sequence, true
	}
	table.addAbort(key, record)
	return appendAbort(nil, key, record)
}

// RejectAfterAbort reports whether the owner must answer a gateway's segment as a closed port would,
// instead of delivering it. A SYN with another sequence number begins a new connection.
func (table *Table) RejectAfterAbort(key Key, flags header.TCPFlags, sequence, ack seqnum.Value) bool {
	record := table.aborted[key]
	isAborted := record.state == stateAborted
	if isAborted && flags.Contains(header.TCPFlagSyn) && sequence != record.initialSequence {
		delete(table.aborted, key)
		return false
	}
	// A segment that matches the cookie has one of these numbers, and one of a later connection has neither.
	if record.requiresMatch && !flags.Contains(header.TCPFlagSyn) && ack != record.gatewayAck && sequence != record.initialSequence+1 {
		return false
	}
	return isAborted && !flags.Contains(header.TCPFlagRst)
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
