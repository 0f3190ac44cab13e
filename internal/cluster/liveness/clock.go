package liveness

import "time"

// Clock measures the time for which its owner has been running. The owner calls Advance
// periodically, and a longer gap, such as a freeze, counts as no more than maxStep.
type Clock struct {
	maxStep     time.Duration
	lastAdvance time.Duration
	running     time.Duration
}

// NewClock returns a Clock that reads zero at the monotonic time now.
func NewClock(now, maxStep time.Duration) Clock { return Clock{maxStep: maxStep, lastAdvance: now} }

// Read returns the running time at the monotonic time now.
func (clock *Clock) Read(now time.Duration) time.Duration {
	return clock.running + min(max(0, now-clock.lastAdvance), clock.maxStep)
}

// Advance records that the owner runs at the monotonic time now.
func (clock *Clock) Advance(now time.Duration) {
	clock.running, clock.lastAdvance = clock.Read(now), now
}
