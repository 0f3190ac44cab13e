package loop

import "time"

// journal/shared-loop-thread.md has the measurements for these values.
const (
	// A loop leaves the dispatcher if it has waited or run for maxRoundTime, or after a loadPeriod in
	// which the dispatcher's load exceeded maxSharedLoad. A higher one saves CPU time, but lengthens the stall.
	maxRoundTime  = time.Millisecond
	loadPeriod    = 20 * time.Millisecond
	maxSharedLoad = 0.6
	// It returns after a loadPeriod in which it used less than an equal part of maxReturnLoad.
	maxReturnLoad = 0.5
	// maxRoundItemCount messages take about maxRoundTime.
	maxRoundItemCount = receiveBatchSize
)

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

// sharingPolicy decides, without I/O, when a loop leaves the dispatcher.
type sharingPolicy struct {
	meter                    loadMeter
	roundStart, iterationEnd time.Duration
	// isSaturated follows from the previous loadPeriod.
	isSaturated bool
}

func (policy *sharingPolicy) startRound(now time.Duration) {
	policy.roundStart, policy.iterationEnd = now, now
	if load, hasEnded := policy.meter.endPeriodIfDue(loadPeriod, now); hasEnded {
		policy.isSaturated = load > maxSharedLoad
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
func (policy *sharingPolicy) recordIteration(now time.Duration) (isLong bool) {
	duration := now - policy.iterationEnd
	policy.meter.busyTime += duration
	policy.iterationEnd = now
	return duration >= maxRoundTime
}

// shouldReturn takes the load of a detached loop, which is one of loopCount.
func shouldReturn(load float64, loopCount int) bool { return load*float64(loopCount) < maxReturnLoad }
