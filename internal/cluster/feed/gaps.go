package feed

import "time"

const (
	// retransmitDelay is how long a record may be missing before each request for it.
	retransmitDelay = 2 * time.Second
	// maxMissingCount bounds the sequence numbers in one request.
	maxMissingCount = 1 << 16
)

// gapTracker finds the records of one stream that were sent but not applied. It does no I/O.
// Times are offsets on a monotonic clock.
type gapTracker struct {
	highestSequence uint64
	gaps            map[uint64]gap
}

type gap struct{ openedAt, requestedAt time.Duration }

func newGapTracker() *gapTracker { return &gapTracker{gaps: map[uint64]gap{}} }

// expectRecord notes that the control node sent sequence. A retransmission changes nothing.
func (tracker *gapTracker) expectRecord(sequence uint64, now time.Duration) {
	if sequence > tracker.highestSequence {
		tracker.highestSequence = sequence
		tracker.gaps[sequence] = gap{openedAt: now, requestedAt: now}
	}
}

func (tracker *gapTracker) markApplied(sequence uint64) { delete(tracker.gaps, sequence) }

// gapStatus is the result of gapTracker.collectGaps.
type gapStatus struct {
	// appliedSequence is the end of the prefix of the stream that has no gap.
	appliedSequence uint64
	// missing lists the records to request now.
	missing []uint64
	// oldestGapAt is when the oldest gap opened, or the current time if there is none.
	oldestGapAt time.Duration
}

func (tracker *gapTracker) collectGaps(now time.Duration) gapStatus {
	status := gapStatus{appliedSequence: tracker.highestSequence, oldestGapAt: now}
	for sequence, open := range tracker.gaps {
		status.appliedSequence = min(status.appliedSequence, sequence-1)
		status.oldestGapAt = min(status.oldestGapAt, open.openedAt)
		if now-open.requestedAt >= retransmitDelay && len(status.missing) < maxMissingCount {
			status.missing = append(status.missing, sequence)
			tracker.gaps[sequence] = gap{openedAt: open.openedAt, requestedAt: now}
		}
	}
	return status
}
