// Package conntrack records the TCP connections between gateways and one guest, so that the host can
// reset them when their gateway dies. It performs no I/O and reads no clock.
//
// Only a gateway's packets create entries, so a guest cannot grow a Table. A reset needs no stored
// sequence number: a tickle ACK makes the guest state it (RFC 9293, section 3.10.7.4).
//
// An entry is verified if it comes from a gateway's packet, and some agent has tracked the guest ever
// since. One from a file is unverified until the agent hears its gateway.
//
// A session may move to another gateway. fence.go decides who holds it, and inquiry.go asks when the record cannot tell.
// failover.go lets a gateway take a session from a dead holder, and final_replays.go carries its records to the next Table.
package conntrack

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/host/datapath/replay"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// SweepInterval is the period at which the owner calls Sweep.
	SweepInterval = 30 * time.Second

	// A connection that is idle for idleSweepCount sweeps gets a tickle ACK at each further one. The
	// guest's ACK keeps the entry, and maxProbeCount tickles without one remove it.
	idleSweepCount = 20
	maxProbeCount  = 20
	// refusedIdleCount marks a connection for which only RSTs have arrived on this host. The next Sweep
	// removes it, unless a packet of either end or a verdict comes first.
	refusedIdleCount = math.MaxUint8
)

// Key identifies a connection of one guest.
type Key = model.ConnectionKey

const (
	flagGatewayFin = 1 << iota
	flagGuestFin
	// flagDead marks a connection that is known to belong to a gateway with a verdict.
	flagDead
	flagUnverified
	// flagHandshake lasts from the gateway's SYN until the guest sends or acknowledges data.
	flagHandshake
	// flagDisowned marks a dead connection that the guest has disowned. Its entry stays until the second Sweep,
	// because a tickle SYN may still reach the listener, whose SYN-ACKs need a RST.
	flagDisowned
	// flagUnansweredACK encodes hasUnansweredACK of a dead connection. No entry has it.
	flagUnansweredACK
	// flagAborted encodes an abortRecord. No entry has it.
	flagAborted
	flagsClosed = flagGatewayFin | flagGuestFin
	// flagFullHistory encodes hasFullHistory of a connection that is not dead.
	flagFullHistory = flagUnansweredACK
)

type entry struct {
	incarnation model.IncarnationID
	flags       uint8
	// idleCount is the number of sweeps since the last packet.
	idleCount  uint8
	resetCount uint8
	// hasUnansweredACK is set if the last tickle was an ACK, and no usable answer has followed.
	hasUnansweredACK bool
	// isAwaitingSocket lasts from a tickle until the guest's next segment other than a RST.
	isAwaitingSocket bool
	// hasSocketAnswer is set once TrackSocketAnswer has had a segment of the dead connection's socket.
	hasSocketAnswer bool
	// isClosing lasts from the guest's FIN, or a retransmission after it, until the gateway's next packet.
	isClosing bool
	// isReset is set once this host has seen the gateway's RST.
	isReset bool
	// initialSequence is that of the SYN that TrackSYN has seen on this host, or 0.
	initialSequence seqnum.Value
	// guestStart is the sequence number with which TrackHandshake has seen the handshake end on this host, or 0.
	guestStart seqnum.Value
	// guestNext is the highest end that TrackGuestSequence has seen on this host, at the time guestSentAt, unless that is 0.
	guestNext   seqnum.Value
	guestSentAt time.Duration
	// guestAck is the last number that TrackGuestAck has seen on this host, or 0.
	guestAck seqnum.Value
	// gatewaySequence and gatewayAck are the last numbers that TrackGatewayNumbers has seen on this host, if hasGatewayNumbers.
	gatewaySequence, gatewayAck seqnum.Value
	hasGatewayNumbers           bool
	// hasFullHistory is set if agents have tracked the connection without a gap since the guest's SYN-ACK, so that it lacks no fence.
	hasFullHistory bool
	// isDenied is set once no gateway can have adopted the session.
	isDenied bool
	// acceptedSequence is that of the last SYN that the guest has accepted on this host, or 0.
	acceptedSequence seqnum.Value
}

func (value entry) isDead() bool { return value.flags&flagDead != 0 }

// hasEnded reports whether the guest would gain nothing from a reset.
func (value entry) hasEnded() bool {
	return value.flags&^(flagUnverified|flagHandshake) == flagsClosed && !value.isClosing
}

func (value entry) isDisowned() bool { return value.flags&flagDisowned != 0 }

// Table holds the connections of one guest. The zero value is empty. It is not safe for concurrent use.
type Table struct {
	entries map[Key]entry
	// aborted holds the connections that TrackSYN and TrackAbort have recorded.
	aborted map[Key]abortRecord
	// abortCounts holds the last abortRecord.serialNumber of each gateway address.
	abortCounts map[[4]byte]uint32

	fences    map[Key]fence
	inquiries map[Key]inquiry
	// queryRound counts the calls of ListQueries with an inquiry.
	queryRound    uint64
	hasNewInquiry bool

	// replays has the connections that allow failover. replaySize is the sum of their sizes.
	replays    map[Key]*replay.Record
	replaySize int
	// supersededReplays is nil except between AwaitReplays and EndReplayWait. It has the connections with a grant or an ended record since then.
	supersededReplays map[Key]bool
}

// Len returns the number of connections, including recently closed ones.
func (table *Table) Len() (count int) {
	for _, value := range table.entries {
		if !value.isDisowned() && value.idleCount != refusedIdleCount {
			count++
		}
	}
	return count
}

func (table *Table) setEntry(key Key, value entry) {
	if table.entries == nil {
		table.entries = map[Key]entry{}
	}
	table.entries[key] = value
}

// TrackInbound records a segment from a live gateway, and reports whether its connection is new.
func (table *Table) TrackInbound(key Key, incarnation model.IncarnationID, flags header.TCPFlags) (isNew bool) {
	previous := table.entries[key]
	next := entry{incarnation: incarnation, flags: previous.flags}
	if isNew = previous.incarnation != incarnation; !isNew {
		// A SYN keeps them, because it may be a late one that the guest refuses.
		next.acceptedSequence, next.hasFullHistory = previous.acceptedSequence, previous.hasFullHistory
	}
	if isNew || flags.Contains(header.TCPFlagSyn) || previous.flags&flagUnverified != 0 {
		next.flags = 0
	} else {
		next.guestNext, next.guestSentAt = previous.guestNext, previous.guestSentAt
		next.initialSequence, next.guestStart = previous.initialSequence, previous.guestStart
		next.guestAck, next.isReset = previous.guestAck, previous.isReset
		next.gatewaySequence, next.gatewayAck, next.hasGatewayNumbers = previous.gatewaySequence, previous.gatewayAck, previous.hasGatewayNumbers
	}
	switch {
	case flags.Contains(header.TCPFlagRst) && isNew:
		return false
	case flags.Contains(header.TCPFlagRst):
		// The guest may reject the sequence number, so the entry stays until it is idle.
		if next.flags&flagsClosed != flagsClosed {
			next.initialSequence = 0 // The gateway repeats its SYN after it has reset an older connection.
		}
		next.flags |= flagsClosed
		next.isReset = true
	case flags.Contains(header.TCPFlagFin):
		next.flags |= flagGatewayFin
	case flags.Contains(header.TCPFlagSyn):
		next.flags |= flagHandshake
	}
	if next != previous {
		table.setEntry(key, next)
	}
	return isNew
}

// IsOldSYN reports whether a SYN is a late duplicate on a connection that has had a FIN. A stateful
// firewall in the guest could take it for a new connection, and then drop the rest of the present one.
// A forwarded SYN may predate this host's entry, and a gateway repeats a current one directly.
func (table *Table) IsOldSYN(key Key, sequence seqnum.Value, isForwarded bool) bool {
	value := table.entries[key]
	return value.flags&flagsClosed != 0 && (isForwarded || sequence == value.initialSequence)
}

// TrackSYN records the sequence number of a SYN that TrackInbound has had.
func (table *Table) TrackSYN(key Key, sequence seqnum.Value) {
	if value, found := table.entries[key]; found {
		value.initialSequence = sequence
		table.entries[key] = value
		table.addAbort(key, abortRecord{state: stateOpen, initialSequence: sequence, remainingSweepCount: abortedSweepCount, handshake: handshake{isOpening: true}})
	}
}

// TrackOutbound records a segment from the guest. It returns the gateway of its connection, or 0 if
// the Table does not have it, and whether the owner must answer the segment with a RST.
func (table *Table) TrackOutbound(key Key, flags header.TCPFlags) (incarnation model.IncarnationID, isDead bool) {
	previous, found := table.entries[key]
	if !found {
		return 0, false
	}
	next := previous
	isDead = previous.isDead()
	// A NAT or a firewall in the guest may answer a tickle ACK with a RST, although the socket is open.
	// Only a RST for a SYN counts, and that has the ACK flag.
	if isDead && flags.Contains(header.TCPFlagRst) && (previous.hasUnansweredACK || !flags.Contains(header.TCPFlagAck)) {
		return previous.incarnation, true
	}
	next.hasUnansweredACK = false
	next.isAwaitingSocket = next.isAwaitingSocket && flags.Contains(header.TCPFlagRst)
	if !isDead {
		next.idleCount = 0
	}
	if flags.Contains(header.TCPFlagFin) {
		next.flags |= flagGuestFin
	}
	if flags.Intersects(header.TCPFlagPsh | header.TCPFlagFin) {
		next.flags &^= flagHandshake
	}
	// A SYN-ACK in answer to a tickle SYN comes from a listener, so the connection has ended.
	if isDead && flags.Intersects(header.TCPFlagRst|header.TCPFlagSyn) {
		next.flags |= flagDisowned
		next.idleCount, next.resetCount = 0, 0
	}
	// A successor repeats the FIN, which a guest that has closed in order answers without the ACK flag. The client may still lack bytes.
	keepsReplay := previous.flags&flagsClosed == flagsClosed && !flags.Contains(header.TCPFlagAck) && table.HasReplay(key)
	if flags.Contains(header.TCPFlagRst) && !isDead && !keepsReplay {
		delete(table.entries, key)
	} else if next != previous {
		table.entries[key] = next
	}
	return previous.incarnation, isDead
}

// TrackGuestSequence records the sequence numbers of a segment from the guest at the positive time
// now, and reports whether the Table has its connection. If the segment starts below the end of an
// earlier one, retransmissionDelay is the time since the last new data. Otherwise it is 0.
func (table *Table) TrackGuestSequence(key Key, start, end seqnum.Value, now time.Duration) (isTracked bool, retransmissionDelay time.Duration) {
	value, isTracked := table.entries[key]
	if !isTracked || start == end {
		return isTracked, 0
	}
	if value.guestSentAt != 0 && start.LessThan(value.guestNext) {
		retransmissionDelay = now - value.guestSentAt
	} else {
		value.guestNext, value.guestSentAt = end, now
	}
	value.isClosing = value.flags&flagGuestFin != 0
	table.entries[key] = value
	return true, retransmissionDelay
}

// TrackGuestAck records the acknowledgment number of a segment from the guest, and reports whether
// it is known to be above that of the previous one.
func (table *Table) TrackGuestAck(key Key, ack seqnum.Value) (hasAdvanced bool) {
	value, isTracked := table.entries[key]
	if !isTracked || value.guestAck == ack {
		return false
	}
	hasAdvanced = value.guestAck != 0 && value.guestAck.LessThan(ack)
	if hasAdvanced {
		value.flags &^= flagHandshake
	}
	value.guestAck = ack
	table.entries[key] = value
	return hasAdvanced
}

// GetIncarnation returns the gateway of a connection, or 0 if the Table does not have it.
func (table *Table) GetIncarnation(key Key) model.IncarnationID {
	return table.entries[key].incarnation
}

// SweepRecords is the part of Sweep that needs no answer of the guest. It leaves the connections alone.
func (table *Table) SweepRecords() {
	table.sweepAborted()
	table.sweepFences()
	table.sweepReplays()
}

// Sweep removes closed and unresponsive connections, and returns the tickles for the idle ones
// and for those that ListResets has not ended.
func (table *Table) Sweep() (tickles []Tickle) {
	table.SweepRecords()
	for key, value := range table.entries {
		isClosed := value.hasEnded() || value.isDisowned()
		if (isClosed && value.idleCount > 0) || value.idleCount >= idleSweepCount+maxProbeCount {
			delete(table.entries, key)
			continue
		}
		value.idleCount++
		if value.resetCount > 0 {
			tickles = append(tickles, value.takeTickle(key))
		} else if value.idleCount > idleSweepCount {
			value.isAwaitingSocket = true
			tickles = append(tickles, Tickle{Key: key})
		}
		table.entries[key] = value
	}
	if len(table.entries) == 0 {
		// A map keeps its buckets after deletions.
		table.entries = nil
	}
	return tickles
}

// RemoveClosed removes the connections that this host has seen from their SYN to both FINs, and
// whose guest sent its FIN before the time finishedBefore, unless they allow failover. Sweep would remove them later.
func (table *Table) RemoveClosed(finishedBefore time.Duration) {
	maps.DeleteFunc(table.entries, func(key Key, value entry) bool {
		return value.hasEnded() && value.initialSequence != 0 && value.guestSentAt < finishedBefore && table.findFailoverRecord(key) == nil
	})
}

// RecordSize is the size of an encoded connection: gateway address (4), gateway port (2), guest
// port (2), incarnation (8), flags (1), idle count (1). The enclosing format carries the version.
const RecordSize = 18

const flagsOffset = 16

func appendRecord(buffer []byte, key Key, value entry) []byte {
	buffer = append(buffer, key.Gateway[:]...)
	buffer = binary.BigEndian.AppendUint16(buffer, key.GatewayPort)
	buffer = binary.BigEndian.AppendUint16(buffer, key.GuestPort)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(value.incarnation))
	if value.isDead() && value.hasUnansweredACK {
		value.flags |= flagUnansweredACK
	} else if !value.isDead() && value.hasFullHistory {
		value.flags |= flagFullHistory
	}
	return append(buffer, value.flags, value.idleCount)
}

// AppendConnection appends the encoding of one open connection to buffer.
func AppendConnection(buffer []byte, key Key, incarnation model.IncarnationID) []byte {
	return appendRecord(buffer, key, entry{incarnation: incarnation})
}

// Encode returns the encoding of all connections. Encodings may be concatenated; the later record of a key wins.
// Pass it to SplitEncoding before it leaves the process.
func (table *Table) Encode() []byte {
	buffer := table.appendAborts(make([]byte, 0, RecordSize*len(table.entries)))
	for key, value := range table.entries {
		buffer = appendRecord(buffer, key, value)
	}
	for key, value := range table.fences {
		value.hadReplay = value.hadReplay && !value.isVerified || table.findFailoverRecord(key) != nil
		buffer = appendFence(buffer, key, value)
	}
	return buffer
}

// Decode adds the connections in data. On an error it adds none.
func (table *Table) Decode(data []byte) error {
	if len(data)%RecordSize != 0 {
		return fmt.Errorf("decode connections: %d bytes are not a multiple of the record size %d", len(data), RecordSize)
	}
	for rest := data; len(rest) > 0; rest = rest[getRecordSize(rest):] {
		if getRecordSize(rest) > len(rest) {
			return fmt.Errorf("decode connections: the last fence has %d bytes, expected %d", len(rest), FenceSize)
		}
	}
	for ; len(data) > 0; data = data[getRecordSize(data):] {
		key := Key{Gateway: [4]byte(data), GatewayPort: binary.BigEndian.Uint16(data[4:]), GuestPort: binary.BigEndian.Uint16(data[6:])}
		value := entry{incarnation: model.IncarnationID(binary.BigEndian.Uint64(data[8:])), flags: data[flagsOffset] &^ flagUnansweredACK, idleCount: data[17]}
		if isFence(data) {
			table.decodeFence(key, value, data[RecordSize:])
			continue
		}
		if value.flags&flagAborted != 0 {
			table.addAbort(key, decodeAbort(value))
			continue
		}
		value.hasUnansweredACK = value.isDead() && data[flagsOffset]&flagUnansweredACK != 0
		value.hasFullHistory = !value.isDead() && data[flagsOffset]&flagFullHistory != 0
		table.setEntry(key, value)
	}
	return nil
}

// AddUnverified adds the connections in data, which may be arbitrarily old, unless the Table has
// them. The next Sweep probes the open ones. On an error it adds none.
func (table *Table) AddUnverified(data []byte) error {
	var saved Table
	err := saved.Decode(data)
	table.addMissingAborts(&saved)
	for key, value := range saved.entries {
		if _, found := table.entries[key]; !found && !value.isDisowned() {
			table.setEntry(key, entry{incarnation: value.incarnation, flags: (value.flags & flagsClosed) | flagUnverified, idleCount: idleSweepCount})
		}
	}
	table.addUnverifiedFences(saved.fences)
	return err
}
