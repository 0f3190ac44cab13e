package client

import (
	"math/rand/v2"
	"time"
)

// Each request that no broker answers raises the limit of the random wait before the next one. The step
// is small unless there is a sign of a stampede, since the client's own network may be down.
const (
	outageBackoffStep   = 2 * time.Second
	stampedeBackoffStep = 8 * time.Second
	maxBrokerBackoff    = 30 * time.Second
	// backoffHedgeDelay still lets a second broker answer before the first one's timeout.
	backoffHedgeDelay = attemptTimeout * 3 / 4
)

// brokerBackoff is the part of the pacer that spreads a stampede. While it is active, a request is hedged late, and ends with its
// first timeout: in a long queue, an abandoned connection costs half as many packets as a whole request. All times are values of readClock.
type brokerBackoff struct {
	// limit is that of the last wait, which ends at retryAt.
	limit, retryAt time.Duration
	// activeUntil is 0 after a broker's answer.
	activeUntil     time.Duration
	expectsStampede bool
}

// getBrokerBackoff returns the time until the next request for tickets may start.
func (pacer *pacer) getBrokerBackoff() (delay time.Duration, isActive bool) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	now := readClock()
	if now >= pacer.brokerBackoff.activeUntil {
		pacer.brokerBackoff = brokerBackoff{}
	}
	return max(pacer.brokerBackoff.retryAt-now, 0), pacer.brokerBackoff.activeUntil != 0
}

// expectStampede follows the crash of a gateway's process, after which all of its clients dial at the same time.
// It does not follow a verdict, since a broker may have been lost together with that gateway's machine.
func (pacer *pacer) expectStampede() {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	state := &pacer.brokerBackoff
	state.activeUntil, state.expectsStampede = max(state.activeUntil, readClock()+DefaultConnectTimeout), true
}

// recordBrokerFailure follows a request that no broker has answered. It counts only a timeout, and concurrent ones once.
func (pacer *pacer) recordBrokerFailure(startedAt time.Duration) {
	isCongested := pacer.getTimeout() >= congestionTimeout
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	state, now := &pacer.brokerBackoff, readClock()
	if startedAt < state.retryAt || now-startedAt < attemptTimeout {
		return
	}
	step := outageBackoffStep
	if isCongested || state.expectsStampede {
		step = stampedeBackoffStep
	}
	state.limit, state.expectsStampede = min(state.limit+step, maxBrokerBackoff), false
	state.retryAt = now + rand.N(state.limit)
	state.activeUntil = state.retryAt + maxBrokerBackoff
}

func (pacer *pacer) clearBrokerBackoff() {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.brokerBackoff = brokerBackoff{}
}
