package replay

import (
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// Encode returns a complete Record for a handoff, without its connection. It has at most limit of the bytes, and prefers the newest.
func (r *Record) Encode(limit int, now time.Duration) *ovgatev1.ReplayRecord {
	message := &ovgatev1.ReplayRecord{Progress: wire.EncodeProgress(&r.progress)}
	for _, stored := range slices.Backward(r.ranges) {
		if size := min(int(stored.start.Size(stored.end)), limit); size > 0 {
			start := stored.end - seqnum.Value(size)
			message.Ranges, limit = append(message.Ranges, &ovgatev1.ReplayRange{Sequence: uint32(start), Data: r.copyBytes(start, size)}), limit-size
		}
	}
	slices.Reverse(message.Ranges)
	if r.hasFin {
		message.FinSequence = new(uint32(r.finSequence))
	}
	if r.hasPositionLimit {
		message.PositionLimit = new(uint32(r.positionLimit))
	}
	if r.WaitStart != 0 {
		message.WaitedNs = int64(now - r.WaitStart)
	}
	return message
}

// Decode is the inverse of Record.Encode. It returns nil for an invalid message.
func Decode(message *ovgatev1.ReplayRecord, now time.Duration) *Record {
	progress := wire.DecodeProgress(message.GetProgress())
	if progress == nil {
		return nil
	}
	r := NewFromProgress(*progress)
	r.hasFin, r.finSequence = message.FinSequence != nil, seqnum.Value(message.GetFinSequence())
	r.hasPositionLimit, r.positionLimit = message.PositionLimit != nil, seqnum.Value(message.GetPositionLimit())
	for index, stored := range message.Ranges {
		sequence := seqnum.Value(stored.GetSequence())
		if index == 0 && sequence.LessThan(r.start) {
			r.start = sequence
		}
		if uint64(r.start.Size(sequence))+uint64(len(stored.GetData())) > MaxSize {
			r.Clear()
			return nil
		}
		r.storeBytes(sequence, stored.GetData())
	}
	if waited := min(time.Duration(message.WaitedNs), model.FailoverTimeout); waited > 0 {
		// The result may precede the clock's origin, and must not be zero.
		r.WaitStart = (now - waited) | 1
	}
	return r
}
