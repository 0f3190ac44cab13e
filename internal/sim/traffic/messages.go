package traffic

import (
	"iter"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

// ScheduledMessage is one message of a session's sender. ResponseSize is zero if the peer does not answer.
type ScheduledMessage struct {
	DueTime            int64
	Size, ResponseSize uint32
}

// ListMessages yields the open-loop schedule of one session from startTime to endTime, for another load generator.
func ListMessages(kind *workload.Kind, seed uint64, startTime, endTime int64) iter.Seq[ScheduledMessage] {
	return func(yield func(ScheduledMessage) bool) {
		if !kind.IntervalMs.IsSet() {
			return
		}
		for remaining := startSchedule(kind, seed, startTime, endTime); remaining.NextTime != never; {
			next := remaining.takeMessage(kind)
			if !yield(ScheduledMessage{DueTime: next.DueTime, Size: next.ByteCount, ResponseSize: next.Argument}) {
				return
			}
		}
	}
}
