package path

import "time"

const (
	// excessTimeConstant averages out the jitter of many receipts.
	excessTimeConstant = 100 * time.Millisecond
	minQueueGrowth     = 40 * time.Millisecond
	// Scheduling delays only add to a sample. Up to maxNoise, the minimum of three samples removes them.
	maxNoise = 200 * time.Millisecond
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
	// expiry is the time from which they no longer describe the link.
	expiry                  time.Duration
	pacingEnd, pacingPeriod time.Duration
}

// recordDrain takes the end of a path's delay. Pacing cannot end that of a route.
func (queue *linkQueue) recordDrain(now time.Duration) {
	if now < queue.pacingEnd {
		queue.pacingEnd = max(queue.pacingEnd, now+pacingPeriodFactor*minPacingPeriod)
	}
}

// addFirstSample takes a late receipt that is not confirmed. It only sets the level from which growth counts.
func (queue *linkQueue) addFirstSample(excess, now time.Duration) {
	if now >= queue.expiry {
		queue.meanExcess, queue.lowestExcess = excess, excess
		queue.latestExcess, queue.previousExcess = excess, excess
	}
	queue.expiry = max(queue.expiry, now+maxSampleAge+4*excess)
}

func (queue *linkQueue) addSample(excess, now time.Duration) {
	queue.addFirstSample(excess, now)
	weight := min(float64(now-queue.sampledAt)/float64(excessTimeConstant), 1)
	filtered := max(min(excess, queue.latestExcess, queue.previousExcess), excess-maxNoise)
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
	queue.lowestExcess = queue.meanExcess
	// A long queue needs as long to drain.
	queue.pacingEnd = now + queue.pacingPeriod + 4*queue.meanExcess
}
