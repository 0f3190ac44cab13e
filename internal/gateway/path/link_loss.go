package path

import "time"

const (
	lossEpoch = 250 * time.Millisecond
	// An epoch is lossy if at least minLossyPathCount paths, and one in lossyPathDivisor, have lost their first probe.
	minLossyPathCount = 4
	lossyPathDivisor  = 8
	// A lossy epoch lengthens the pacing interval by half, and another one shortens it by a quarter.
	minLossInterval = 16 * time.Millisecond
	maxLossInterval = 400 * time.Millisecond
	// lossMemory is the time after its own last loss for which a path obeys that interval.
	lossMemory = 5 * time.Second
)

// linkLoss finds a saturated link with a short queue, which drops packets instead of delaying them.
// One path has too few probes to tell that from random loss, so all paths of a loop are compared.
type linkLoss struct {
	epochStart                time.Duration
	pathCount, lossyPathCount int
	// pacingInterval is zero on a link with little loss.
	pacingInterval time.Duration
}

// addSample takes the first probe of one path in the current epoch.
func (link *linkLoss) addSample(isLost bool) {
	link.pathCount++
	if isLost {
		link.lossyPathCount++
	}
}

func (link *linkLoss) advanceEpoch(now time.Duration) {
	epochCount := (now - link.epochStart) / lossEpoch
	if epochCount == 0 {
		return
	}
	interval := link.pacingInterval
	if link.lossyPathCount >= max(minLossyPathCount, link.pathCount/lossyPathDivisor) {
		interval = min(max(interval+interval/2, minLossInterval), maxLossInterval)
		epochCount--
	}
	for ; epochCount > 0 && interval >= minLossInterval; epochCount-- {
		interval -= interval / 4
	}
	if interval < minLossInterval {
		interval = 0
	}
	*link = linkLoss{epochStart: now, pacingInterval: interval}
}
