package loop

import (
	"sync/atomic"
	"time"
)

// delayProbe measures the time for which input waits for a loop. A probe is an event in the loop's
// epoll queue. It is complete when the loop has handled as many client events as preceded it, has read
// the datagrams that preceded it and has sent the output. That includes the loop's wait for a processor,
// but no bulk data that flow control holds back (journal/loop-overload.md).
type delayProbe struct {
	descriptor int
	// sentAt is zero unless a probe is incomplete. delay is that of the last complete one.
	sentAt, delay atomic.Int64
	// The remaining fields belong to the loop's goroutine. reachedAt is zero unless it has seen an incomplete probe.
	reachedAt           time.Duration
	precedingEventCount int
}

// SampleDelay returns the delay of the previous probe and sends the next, or returns the age of a
// probe that is still incomplete. Only one goroutine may call it. A loop without sessions is not probed.
func (loop *Loop) SampleDelay(now time.Duration) time.Duration {
	probe := &loop.probe
	if sentAt := probe.sentAt.Load(); sentAt != 0 {
		return now - time.Duration(sentAt)
	}
	delay := time.Duration(probe.delay.Swap(0))
	if loop.SessionCount() > 0 {
		probe.sentAt.Store(int64(now))
		loop.signalDescriptor(probe.descriptor)
	}
	return delay
}

func (probe *delayProbe) recordCompletion(now time.Duration) {
	probe.reachedAt = 0
	probe.delay.Store(int64(now) - probe.sentAt.Load())
	probe.sentAt.Store(0)
}
