package client

import (
	"math/rand/v2"
	"time"
)

// After a request that no broker answers, the next one waits for a random time. A sign of a stampede raises the limit of that
// wait. Silence lowers it to outageBackoffStep, since the client's network or the brokers may be down, and can return at any time.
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
	// slowHandshakeAt is 0, or the end of the last TCP handshake whose SYN was delayed or repeated.
	slowHandshakeAt time.Duration
}

// getBrokerBackoff returns the time until the next request for tickets may start.
func (pacer *pacer) getBrokerBackoff() (delay time.Duration, isActive bool) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	now := readClock()
	if activeUntil := pacer.brokerBackoff.activeUntil; activeUntil != 0 && now >= activeUntil {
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

// markSlowHandshake records the only sign of a stampede on a link whose short queue drops packets instead of delaying them.
func (pacer *pacer) markSlowHandshake() {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.brokerBackoff.slowHandshakeAt = readClock()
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
	step := -outageBackoffStep
	if isCongested || state.expectsStampede || state.slowHandshakeAt > startedAt {
		step = stampedeBackoffStep
	}
	state.limit, state.expectsStampede = min(max(state.limit+step, outageBackoffStep), maxBrokerBackoff), false
	state.retryAt = now + rand.N(state.limit)
	state.activeUntil = state.retryAt + maxBrokerBackoff
}

func (pacer *pacer) clearBrokerBackoff() {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.brokerBackoff = brokerBackoff{}
}
