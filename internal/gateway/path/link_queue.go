package path

import "time"

const (
	// excessTimeConstant averages out the jitter of many receipts.
	excessTimeConstant = 100 * time.Millisecond
	minQueueGrowth     = 40 * time.Millisecond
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
	// lowestExcess is the minimum of meanExcess since the last growth.
	meanExcess, lowestExcess time.Duration
	pacingEnd, pacingPeriod  time.Duration
}

// isCurrent reports whether the latest sample still describes the link.
func (queue *linkQueue) isCurrent(now time.Duration) bool {
	return now-queue.sampledAt < maxSampleAge+4*queue.latestExcess
}

func (queue *linkQueue) addSample(excess, now time.Duration) {
	if !queue.isCurrent(now) || queue.sampledAt == 0 {
		queue.meanExcess, queue.lowestExcess = excess, excess
	}
	weight := min(float64(now-queue.sampledAt)/float64(excessTimeConstant), 1)
	queue.latestExcess, queue.sampledAt = excess, now
	queue.meanExcess += time.Duration(weight * float64(excess-queue.meanExcess))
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
