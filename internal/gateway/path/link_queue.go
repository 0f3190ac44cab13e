package path

import (
	"math"
	"time"
)

const (
	// excessTimeConstant averages out the jitter of many receipts.
	excessTimeConstant = 100 * time.Millisecond
	minQueueGrowth     = 40 * time.Millisecond
	// Scheduling delays only add to a sample. Up to maxNoise, the minimum of three samples removes them.
	maxNoise = 200 * time.Millisecond
	// The delays of fewer than minDelayedPathCount paths may be one host's noise, and limit no transfer.
	minDelayedPathCount = 16
	// Pacing lasts for minPacingPeriod after a growth. If the queue grows again within regrowthTimeout of a
	// period's end, the next period is pacingPeriodFactor times as long.
	minPacingPeriod    = time.Second
	maxPacingPeriod    = time.Minute
	pacingPeriodFactor = 8
	regrowthTimeout    = 3 * time.Second
)

// linkQueue tells a queue from a longer route, for all paths of a loop. Without pacing, a queue
// keeps growing, whereas a route's delay stays level after its step.
type linkQueue struct {
	// latestExcess is that of the latest receipt that confirmed a delay, which arrived at sampledAt.
	latestExcess, sampledAt time.Duration
	previousExcess          time.Duration
	// lowestExcess is the minimum of meanExcess since the last growth.
	meanExcess, lowestExcess time.Duration
	// baseExcess is the lowest confirmed sample, which may be the route's. A path is paced only while it
	// exceeds pacingFloor, the base at the last growth.
	baseExcess, pacingFloor time.Duration
	// delayedPathCount is the number of paths with a confirmed delay since startedAt.
	delayedPathCount int
	startedAt        time.Duration
	// sharedUntil is the time until which enough paths have shown the delay.
	sharedUntil time.Duration
	// expiry is the time from which they no longer describe the link.
	expiry                  time.Duration
	pacingEnd, pacingPeriod time.Duration
}

// getQueueingDelay returns the part of a path's excess that pacing must remove.
func (queue *linkQueue) getQueueingDelay(excess, now time.Duration) time.Duration {
	if now >= queue.pacingEnd || now >= queue.sharedUntil {
		return 0
	}
	// A floor near zero shows that the route is unchanged, so the margin for noise is at most the floor itself.
	return max(0, excess-queue.pacingFloor-min(queue.pacingFloor, minQueueGrowth))
}

// recordDrain takes the end of a path's delay. Pacing cannot end that of a route.
func (queue *linkQueue) recordDrain(now time.Duration) {
	if now < queue.pacingEnd {
		queue.pacingEnd = max(queue.pacingEnd, now+pacingPeriodFactor*minPacingPeriod)
		queue.baseExcess, queue.pacingFloor = 0, 0
	}
}

// addFirstSample takes a late receipt that is not confirmed. It only sets the level from which growth counts.
func (queue *linkQueue) addFirstSample(excess, now time.Duration) {
	if now >= queue.expiry {
		queue.meanExcess, queue.lowestExcess = excess, excess
		queue.latestExcess, queue.previousExcess = excess, excess
		queue.baseExcess = math.MaxInt64
		queue.delayedPathCount, queue.startedAt = 0, now
	}
	queue.expiry = max(queue.expiry, now+maxSampleAge+4*excess)
}

func (queue *linkQueue) addSample(excess, now time.Duration) {
	queue.addFirstSample(excess, now)
	weight := min(float64(now-queue.sampledAt)/float64(excessTimeConstant), 1)
	filtered := max(min(excess, queue.latestExcess, queue.previousExcess), excess-maxNoise)
	if queue.delayedPathCount >= minDelayedPathCount {
		queue.sharedUntil = now + pacingPeriodFactor*minPacingPeriod
	}
	queue.baseExcess = min(queue.baseExcess, excess)
	queue.previousExcess = queue.latestExcess
	queue.latestExcess, queue.sampledAt = excess, now
	queue.meanExcess += time.Duration(weight * float64(filtered-queue.meanExcess))
	queue.lowestExcess = min(queue.lowestExcess, queue.meanExcess)
	if queue.meanExcess-queue.lowestExcess < minQueueGrowth {
		return
	}
	switch {
	case queue.pacingPeriod == 0 || now >= queue.pacingEnd+regrowthTimeout:
		queue.pacingPeriod = minPacingPeriod
	case now >= queue.pacingEnd:
		queue.pacingPeriod = min(pacingPeriodFactor*queue.pacingPeriod, maxPacingPeriod)
	}
	queue.pacingFloor = min(queue.baseExcess, queue.lowestExcess)
	queue.lowestExcess = queue.meanExcess
	// A long queue needs as long to drain.
	queue.pacingEnd = now + queue.pacingPeriod + 4*queue.meanExcess
}
