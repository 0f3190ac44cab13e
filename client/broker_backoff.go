package client

import (
	"context"
	"time"
)

// After a request that no broker answers, the next one waits for a random time. A sign of a stampede raises the limit of that
// wait. Silence lowers it to outageBackoffStep, since the client's network or the brokers may be down, and can return at any time.
const (
	outageBackoffStep   = 2 * time.Second
	stampedeBackoffStep = 8 * time.Second
	maxBrokerBackoff    = 30 * time.Second
	// probesPerBackoff limits the probes in one wait. They ask about probeIncarnation, since every node answers for an unknown one.
	probesPerBackoff = 4
	probeIncarnation = 1
	// backoffHedgeDelay still lets a second broker answer before the first one's timeout.
	backoffHedgeDelay = attemptTimeout * 3 / 4
)

// brokerBackoff is the part of the pacer that spreads a stampede. While it is active, a request is hedged late, and ends with its
// first timeout: in a long queue, an abandoned connection costs half as many packets as a whole request. All times are values of readClock.
type brokerBackoff struct {
	// limit is that of the last wait, which ends at retryAt.
	limit, retryAt time.Duration
	// storedRetryAt is 0, or the end of an earlier Client's wait, which replaces retryAt if answers are late.
	storedRetryAt time.Duration
	// probeAt is the time of the next probe, if that precedes retryAt.
	probeAt time.Duration
	// activeUntil is 0 after a broker's answer.
	activeUntil     time.Duration
	expectsStampede bool
	// slowHandshakeAt is 0, or the end of the last TCP handshake whose SYN was delayed or repeated.
	slowHandshakeAt time.Duration
	route           brokerRoute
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

// isStampede reports whether a sign of a stampede has raised the limit of the backoff.
func (pacer *pacer) isStampede() bool {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return pacer.brokerBackoff.limit > outageBackoffStep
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
	state.retryAt, state.storedRetryAt = now+pacer.getJitter(state.limit), 0
	state.activeUntil = state.retryAt + maxBrokerBackoff
	state.probeAt = state.retryAt
	if state.limit > outageBackoffStep && pacer.passesDatagrams.Load() {
		state.probeAt = now + pacer.getJitter(state.limit/probesPerBackoff)
	}
}

// takeProbe reports whether a probe is due, and returns the time until the next probe or the backoff's end.
func (pacer *pacer) takeProbe() (delay time.Duration, isDue bool) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	state, now := &pacer.brokerBackoff, readClock()
	if pacer.newestSample.getTimeout(now) >= congestionTimeout {
		state.retryAt = max(state.retryAt, state.storedRetryAt)
	}
	if isDue = now >= state.probeAt && now < state.retryAt; isDue {
		state.probeAt = now + state.limit/probesPerBackoff
	}
	return max(min(state.probeAt, state.retryAt)-now, 0), isDue
}

// endBackoffWait keeps the limit, since the request may still fail.
func (pacer *pacer) endBackoffWait() {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.brokerBackoff.retryAt, pacer.brokerBackoff.storedRetryAt = min(pacer.brokerBackoff.retryAt, readClock()), 0
}

// probeBrokers returns the time until its next call, or 0 if a request for tickets may start. A random wait would leave the brokers'
// links idle at the end of a stampede. So a datagram's prompt answer ends it, and the clients dial as fast as a queue drains.
func (client *Client) probeBrokers(ctx context.Context) (delay time.Duration) {
	client.loadBackoff()
	client.checkBackoffRoute()
	delay, isDue := client.options.pacer.takeProbe()
	if !isDue {
		return delay
	}
	broker := client.brokers.listForRequest()[0]
	if client.monitor.isProxied(broker.address) {
		return delay
	}
	isPrompt := make(chan bool, 1)
	go client.monitor.runQuery(ctx, query{transportDatagram, broker.address}, probeIncarnation, func(result answer) {
		select {
		case isPrompt <- result.VerdictAnswer != nil && !result.isLate:
		default:
		}
	})
	select {
	case ok := <-isPrompt:
		if ok {
			broker.markPreferred(queryTimeout)
			client.options.pacer.endBackoffWait()
			return 0
		}
	case <-ctx.Done():
	}
	return delay
}

// waitForRetry returns after delay, or at the end of ctx. If followsBackoff is set, it also
// returns once a new route or the answer to another request has ended the backoff.
func (client *Client) waitForRetry(ctx context.Context, delay time.Duration, followsBackoff bool) {
	var checks <-chan time.Time
	if followsBackoff {
		checks = time.Tick(routeCheckInterval)
	}
	for timeout := time.After(delay); ; {
		select {
		case <-timeout:
			return
		case <-ctx.Done():
			return
		case <-checks:
		}
		client.checkBackoffRoute()
		if _, isActive := client.options.pacer.getBrokerBackoff(); !isActive {
			return
		}
	}
}

func (pacer *pacer) clearBrokerBackoff() {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.brokerBackoff = brokerBackoff{}
}
