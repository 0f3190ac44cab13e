// Package replay keeps what a gateway's crash would lose of a connection that allows failover: the guest's bytes that the
// client has not confirmed, and the connection's numbers. It performs no I/O and reads no clock.
package replay

import (
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/bytequeue"
)

const (
	// MaxSize exceeds the sum of a client's window and a gateway's.
	MaxSize = 20 << 20
	// maxAdvance exceeds a gateway's receive window, and so the distance from its ACK to any byte that it accepts.
	maxAdvance = 4 << 20
	// maxRangeCount bounds the work for a segment. A gap comes from a full queue between the guest and the agent.
	maxRangeCount = 64
)

// Segment is the part of a TCP segment with the ACK flag that a Record reads.
type Segment struct {
	Sequence, Acknowledgment seqnum.Value
	Flags                    header.TCPFlags
	Window                   uint16
	Timestamp                uint32
	Payload                  []byte
}

func (segment *Segment) getPayloadEnd() seqnum.Value {
	return segment.Sequence.Add(seqnum.Size(len(segment.Payload)))
}

type storedRange struct{ start, end seqnum.Value }

// Record follows one connection. It is not safe for concurrent use.
type Record struct {
	// WaitStart is zero, or the time at which the owner has first postponed the connection's reset.
	WaitStart time.Duration

	progress model.Progress
	// isComplete is set once progress also covers the packets from before the Record.
	isComplete, hasGuestSegment bool
	hasFin                      bool
	finSequence                 seqnum.Value
	// queue begins at start. Only the bytes in ranges are this guest's: the others are left from the pool's previous user.
	start  seqnum.Value
	queue  bytequeue.Queue
	ranges []storedRange

	// These serve final.go. origin is the first value of start, and isPastOrigin is set once the stream is MaxSize beyond it.
	origin       seqnum.Value
	isPastOrigin bool
	// confirmed is the highest argument of Confirm, if hasConfirmed.
	confirmed    seqnum.Value
	hasConfirmed bool
	// positionLimit is that of EncodeFinal, if hasPositionLimit.
	positionLimit    seqnum.Value
	hasPositionLimit bool
}

// NewFromSegment begins with a gateway's segment. The Record needs Complete before it serves a failover.
func NewFromSegment(segment *Segment) *Record {
	r := &Record{
		progress: model.Progress{Received: uint32(segment.Acknowledgment), Sent: uint32(segment.Sequence), Timestamp: segment.Timestamp},
		start:    segment.Acknowledgment,
		origin:   segment.Acknowledgment,
	}
	r.TrackGatewaySegment(segment)
	return r
}

// NewFromProgress begins with a holder's claim.
func NewFromProgress(progress model.Progress) *Record {
	return &Record{progress: progress, isComplete: true, start: seqnum.Value(progress.Received), origin: seqnum.Value(progress.Received)}
}

func raiseNumber(number *uint32, candidate uint32) {
	if int32(candidate-*number) > 0 {
		*number = candidate
	}
}

// isNear tells the connection's numbers from those of an earlier one with the same ports.
func (r *Record) isNear(received, sent seqnum.Value) bool {
	return received.InWindow(seqnum.Value(r.progress.Received-MaxSize), 2*MaxSize) && sent.InWindow(seqnum.Value(r.progress.Sent-MaxSize), 2*MaxSize)
}

// Complete takes the numbers of a holder's claim, which cover each packet that has not passed this Record. It reports false for those of another connection.
func (r *Record) Complete(claimed model.Progress) bool {
	if r.isComplete && !r.hasPositionLimit {
		return true
	}
	if !r.isNear(seqnum.Value(claimed.Received), seqnum.Value(claimed.Sent)) {
		return false
	}
	r.isComplete, r.hasPositionLimit = true, false
	p := &r.progress
	raiseNumber(&p.Received, claimed.Received)
	raiseNumber(&p.Sent, claimed.Sent)
	raiseNumber(&p.Timestamp, claimed.Timestamp)
	if !r.hasGuestSegment || int32(claimed.Unacknowledged-p.Unacknowledged) > 0 {
		p.Unacknowledged, p.GuestWindow, p.GuestTimestamp = claimed.Unacknowledged, claimed.GuestWindow, claimed.GuestTimestamp
	}
	return true
}

// IsComplete reports whether GetProgress has the bounds that model.Progress states.
func (r *Record) IsComplete() bool { return r.isComplete }

// GetProgress returns the connection's numbers.
func (r *Record) GetProgress() model.Progress { return r.progress }

// IsFinAcknowledged reports whether the guest has been given an ACK for its FIN.
func (r *Record) IsFinAcknowledged() bool {
	return r.hasFin && r.finSequence+1 == seqnum.Value(r.progress.Received)
}

// Size returns the number of bytes that the Record holds, with its gaps.
func (r *Record) Size() int { return r.queue.Len() }

// IsEndedBy reports whether a gateway's segment begins another connection or resets this one. The
// guest may reject that RST, but the session has ended, and a failover must not revive it.
func (r *Record) IsEndedBy(segment *Segment) bool {
	sent := seqnum.Value(r.progress.Sent)
	// Until the first claim, no fence keeps out a late duplicate of the connection's own SYN.
	return segment.Flags.Contains(header.TCPFlagSyn) && r.isComplete || segment.Flags.Contains(header.TCPFlagRst) && segment.Sequence.InRange(sent-maxAdvance, sent+maxAdvance)
}

// TrackGatewaySegment takes each segment that the guest receives, and reports whether it belongs to the connection.
func (r *Record) TrackGatewaySegment(segment *Segment) (isTracked bool) {
	if !r.isNear(segment.Acknowledgment, segment.Sequence) {
		return false
	}
	end := segment.getPayloadEnd()
	if segment.Flags.Contains(header.TCPFlagFin) {
		end++
	}
	raiseNumber(&r.progress.Sent, uint32(end))
	raiseNumber(&r.progress.Received, uint32(segment.Acknowledgment))
	raiseNumber(&r.progress.Timestamp, segment.Timestamp)
	r.isPastOrigin = r.isPastOrigin || r.origin.Size(seqnum.Value(r.progress.Received)) > MaxSize
	return true
}

// TrackGuestSegment takes each segment of the guest before a gateway can have it, and does not retain its payload.
// If Size would grow by more than freeSize, it discards the oldest bytes, which the client is most likely to have.
func (r *Record) TrackGuestSegment(segment *Segment, freeSize int) {
	p, end := &r.progress, segment.getPayloadEnd()
	received := seqnum.Value(p.Received)
	if !end.InRange(received-maxAdvance, received+maxAdvance) {
		return
	}
	if !r.hasGuestSegment && !r.isComplete || seqnum.Value(p.Unacknowledged).LessThanEq(segment.Acknowledgment) {
		p.Unacknowledged, p.GuestWindow, p.GuestTimestamp = uint32(segment.Acknowledgment), segment.Window, segment.Timestamp
	}
	r.hasGuestSegment = true
	if segment.Flags.Contains(header.TCPFlagFin) {
		r.hasFin, r.finSequence = true, end
	}
	// A keepalive or a window probe may repeat an acknowledged sequence number with an arbitrary byte, as gVisor's does.
	if len(segment.Payload) == 0 || end.LessThanEq(received) {
		return
	}
	limit := min(MaxSize, r.Size()+freeSize)
	if r.Size() == 0 {
		// A later segment may fill the gap from received on.
		if r.start = received; segment.Sequence.LessThan(received) {
			r.start = segment.Sequence
		}
	}
	r.DiscardBefore(end - seqnum.Value(limit))
	r.storeBytes(segment.Sequence, segment.Payload)
}

func (r *Record) storeBytes(sequence seqnum.Value, data []byte) {
	added := storedRange{sequence, sequence.Add(seqnum.Size(len(data)))}
	if len(data) == 0 || added.end.LessThanEq(r.start) {
		return
	}
	if added.start.LessThan(r.start) {
		data, added.start = data[added.start.Size(r.start):], r.start
	}
	first := 0
	for first < len(r.ranges) && r.ranges[first].end.LessThan(added.start) {
		first++
	}
	last := first
	for last < len(r.ranges) && r.ranges[last].start.LessThanEq(added.end) {
		last++
	}
	if first == last && len(r.ranges) == maxRangeCount {
		return
	}
	r.queue.CopyFrom(data, int(r.start.Size(added.start)))
	if first < last && r.ranges[first].start.LessThan(added.start) {
		added.start = r.ranges[first].start
	}
	if first < last && added.end.LessThan(r.ranges[last-1].end) {
		added.end = r.ranges[last-1].end
	}
	r.ranges = slices.Replace(r.ranges, first, last, added)
}

// Confirm takes the sequence number before which the client has all bytes.
func (r *Record) Confirm(sequence seqnum.Value) {
	if !r.hasConfirmed || r.confirmed.LessThan(sequence) {
		r.confirmed, r.hasConfirmed = sequence, true
	}
	r.DiscardBefore(sequence)
}

// DiscardBefore removes the guest's bytes before sequence.
func (r *Record) DiscardBefore(sequence seqnum.Value) {
	if sequence.LessThanEq(r.start) {
		return
	}
	r.queue.Discard(int(r.start.Size(sequence)))
	r.start = sequence
	r.ranges = slices.DeleteFunc(r.ranges, func(stored storedRange) bool { return stored.end.LessThanEq(sequence) })
	if len(r.ranges) > 0 && r.ranges[0].start.LessThan(sequence) {
		r.ranges[0].start = sequence
	}
}

// DiscardOldest reduces Size by up to size.
func (r *Record) DiscardOldest(size int) {
	r.DiscardBefore(r.start.Add(seqnum.Size(min(size, r.Size()))))
}

// Compact returns the memory that an earlier burst has left.
func (r *Record) Compact() { r.queue.Compact() }

// Clear returns all memory to its pool.
func (r *Record) Clear() {
	r.queue.Clear()
	r.ranges = nil
}

// FindBytes returns the number of contiguous bytes from position on, and whether the guest's FIN follows them.
// isCovered reports that the guest still has whatever follows those, because it has not been given an ACK for it.
func (r *Record) FindBytes(position seqnum.Value) (size int, hasFin, isCovered bool) {
	end := position
	for _, stored := range r.ranges {
		if position.InRange(stored.start, stored.end) {
			end = stored.end
		}
	}
	hasFin = r.hasFin && r.finSequence == end
	if r.hasPositionLimit && r.positionLimit.LessThan(position) {
		return 0, false, false
	}
	if r.hasPositionLimit && r.positionLimit.LessThanEq(end) {
		end, hasFin = r.positionLimit, false
	}
	return int(position.Size(end)), hasFin, hasFin || seqnum.Value(r.progress.Received).LessThanEq(end)
}

// ReadBytes returns a copy of up to limit bytes that FindBytes has at position.
func (r *Record) ReadBytes(position seqnum.Value, limit int) []byte {
	size, _, _ := r.FindBytes(position)
	return r.copyBytes(position, min(size, limit))
}

func (r *Record) copyBytes(position seqnum.Value, size int) []byte {
	data := make([]byte, size)
	if len(data) > 0 {
		r.queue.CopyTo(data, int(r.start.Size(position)))
	}
	return data
}
