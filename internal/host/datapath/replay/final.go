package replay

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// EncodeFinal is Encode with all bytes, for a reader that cannot rule out that a copy of the guest has run in between.
// A client with later bytes than the Record's may have them from that copy, so it is refused until a holder's claim.
func (r *Record) EncodeFinal(now time.Duration) *ovgatev1.ReplayRecord {
	message := r.Encode(MaxSize, now)
	if message.PositionLimit == nil {
		limit := r.progress.Received
		raiseNumber(&limit, uint32(r.getEnd()))
		if r.hasFin {
			raiseNumber(&limit, uint32(r.finSequence+1))
		}
		message.PositionLimit = &limit
	}
	return message
}

// NewIncomplete returns an empty Record for AddEarlier with one that has progress.
func NewIncomplete(progress model.Progress) *Record {
	r := NewFromProgress(progress)
	r.isComplete = false
	return r
}

func (r *Record) getEnd() seqnum.Value { return r.start.Add(seqnum.Size(r.Size())) }

// AddEarlier takes the complete Record that has directly preceded this one, and does not retain it.
// If Size would grow by more than freeSize, it omits the oldest bytes.
func (r *Record) AddEarlier(earlier *Record, freeSize int) {
	// After 4 GiB, the numbers are near each other again.
	if r.isPastOrigin || !r.isNear(seqnum.Value(earlier.progress.Received), seqnum.Value(earlier.progress.Sent)) {
		return
	}
	if !r.isComplete {
		r.Complete(earlier.progress)
		r.positionLimit, r.hasPositionLimit, r.WaitStart = earlier.positionLimit, earlier.hasPositionLimit, earlier.WaitStart
	}
	if earlier.hasFin {
		r.hasFin, r.finSequence = true, earlier.finSequence
	}
	if earlier.Size() == 0 {
		return
	}
	merged, end := &Record{start: earlier.start}, earlier.getEnd()
	if r.Size() > 0 && r.start.LessThan(merged.start) {
		merged.start = r.start
	}
	if r.Size() > 0 && end.LessThan(r.getEnd()) {
		end = r.getEnd()
	}
	merged.DiscardBefore(end - seqnum.Value(min(MaxSize, r.Size()+freeSize)))
	if r.hasConfirmed {
		merged.DiscardBefore(r.confirmed)
	}
	for _, source := range []*Record{r, earlier} {
		for _, stored := range source.ranges {
			merged.storeBytes(stored.start, source.copyBytes(stored.start, int(stored.start.Size(stored.end))))
		}
	}
	r.Clear()
	r.start, r.queue, r.ranges = merged.start, merged.queue, merged.ranges
}
