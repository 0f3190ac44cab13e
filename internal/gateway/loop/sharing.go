package loop

import "time"

// journal/shared-loop-thread.md has the measurements for these values.
const (
	// A loop leaves the dispatcher if it has waited or run for maxRoundTime, or after a sharedPeriod in
	// which the dispatcher's load exceeded maxSharedLoad.
	maxRoundTime  = time.Millisecond
	sharedPeriod  = 20 * time.Millisecond
	maxSharedLoad = 0.95
	// It returns after a detachedPeriod with a load below minDetachedLoad.
	detachedPeriod  = 5 * time.Millisecond
	minDetachedLoad = 0.6
	// maxRoundItemCount messages take about maxRoundTime.
	maxRoundItemCount = receiveBatchSize

	// Rounds start at least roundInterval apart, so that their packets share wake-ups and system calls.
	roundInterval = 500 * time.Microsecond
	// That needs minActiveCount connections with data in a sharedPeriod. Fewer gain little from it.
	minActiveCount = 64
	// resumePeriod suspends roundInterval for the round trips that end a stall.
	resumePeriod = 10 * time.Millisecond
)

// activity is what a loop has seen since its last takeActivity.
type activity struct {
	// activeCount counts a connection at its first data in each sharedPeriod.
	activeCount int
	hasResume   bool
}

func (loop *Loop) takeActivity() activity {
	taken := loop.activity
	loop.activity = activity{}
	return taken
}

func (leg *guestLeg) markActive() {
	if period := uint16(leg.loop.now / sharedPeriod); leg.activePeriod != period {
		leg.activePeriod = period
		leg.loop.activity.activeCount++
	}
}

// loadMeter measures a thread's load: the fraction of the time in which it runs iterations.
type loadMeter struct{ periodStart, busyTime time.Duration }

func (meter *loadMeter) endPeriodIfDue(period, now time.Duration) (load float64, hasEnded bool) {
	elapsed := now - meter.periodStart
	if elapsed < period {
		return 0, false
	}
	load = float64(meter.busyTime) / float64(elapsed)
	*meter = loadMeter{periodStart: now}
	return load, true
}

// sharingPolicy decides, without I/O, when the dispatcher starts a round and when a loop leaves it.
type sharingPolicy struct {
	meter                    loadMeter
	roundStart, iterationEnd time.Duration
	resumeEnd                time.Duration
	activeCount              int
	// isBatching and isSaturated follow from the previous sharedPeriod.
	isBatching, isSaturated bool
}

func (policy *sharingPolicy) startRound(now time.Duration) {
	policy.roundStart, policy.iterationEnd = now, now
	if load, hasEnded := policy.meter.endPeriodIfDue(sharedPeriod, now); hasEnded {
		policy.isSaturated = load > maxSharedLoad
		policy.isBatching = policy.activeCount >= minActiveCount
		policy.activeCount = 0
	}
}

// shouldDetach reports whether the round's next loop with work must get its own goroutine.
// A saturated period detaches one loop.
func (policy *sharingPolicy) shouldDetach(now time.Duration) bool {
	if policy.isSaturated {
		policy.isSaturated = false
		return true
	}
	return now-policy.roundStart >= maxRoundTime
}

// recordIteration takes an iteration that has ended at now, and reports whether it alone has filled a round.
func (policy *sharingPolicy) recordIteration(seen activity, now time.Duration) (isLong bool) {
	duration := now - policy.iterationEnd
	policy.meter.busyTime += duration
	policy.iterationEnd = now
	policy.activeCount += seen.activeCount
	if seen.hasResume {
		policy.resumeEnd = now + resumePeriod
	}
	return duration >= maxRoundTime
}

// getNextRound returns the time before which no packet or timer starts a round, or zero.
func (policy *sharingPolicy) getNextRound() time.Duration {
	if !policy.isBatching || policy.roundStart < policy.resumeEnd {
		return 0
	}
	return policy.roundStart + roundInterval
}
