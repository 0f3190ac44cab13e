package loop

import "time"

// journal/shared-loop-thread.md has the measurements for these values.
const (
	// A loop leaves the dispatcher if it has waited or run for maxRoundTime, or after a sharedPeriod in
	// which the dispatcher's load exceeded maxSharedLoad.
	maxRoundTime  = time.Millisecond
	sharedPeriod  = 20 * time.Millisecond
	maxSharedLoad = 0.95
	// It returns when it has no input and has used up its idleBudget.
	minDetachedLoad = 0.6
	maxIdleBudget   = 2 * time.Millisecond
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
	// isSaturated follows from the previous sharedPeriod.
	isSaturated bool
}

func (policy *sharingPolicy) startRound(now time.Duration) {
	policy.roundStart, policy.iterationEnd = now, now
	if load, hasEnded := policy.meter.endPeriodIfDue(sharedPeriod, now); hasEnded {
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

// idleBudget is the time for which a detached loop may wait on its own thread. It grows at a load
// above minDetachedLoad, and shrinks below that.
type idleBudget struct{ remaining, iterationEnd time.Duration }

func (budget *idleBudget) recordIteration(start, end time.Duration) {
	earned := time.Duration(float64(end-start) * (1 - minDetachedLoad) / minDetachedLoad)
	idleTime := start - budget.iterationEnd
	budget.remaining = min(max(0, budget.remaining-idleTime)+earned, maxIdleBudget)
	budget.iterationEnd = end
}

// getTimeout returns whole milliseconds, which are the unit of epoll_wait.
func (budget *idleBudget) getTimeout() time.Duration {
	return budget.remaining.Truncate(time.Millisecond)
}
