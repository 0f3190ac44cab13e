package gateway

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// maxQueryWindow bounds every queryWindow. For bursts, it is 10 MiB in a round trip.
	maxQueryWindow = 512
	// queueDelayTolerance is the least delay, beyond a host's shortest round trip, that counts as congestion.
	queueDelayTolerance = 50 * time.Millisecond
	// Congestion multiplies a window by windowDecrease. After that, it grows by windowIncrease of its size in each round trip.
	windowDecrease, windowIncrease = 0.7, 0.125
)

// roundTripEstimate holds the times from queries to their first answers, as in RFC 6298. The zero value has no sample.
type roundTripEstimate struct {
	minimum, smoothed, variation time.Duration
}

func (estimate *roundTripEstimate) addSample(sample time.Duration) {
	if estimate.smoothed == 0 {
		*estimate = roundTripEstimate{sample, sample, sample / 2}
	}
	estimate.minimum = min(estimate.minimum, sample)
	estimate.variation += ((estimate.smoothed - sample).Abs() - estimate.variation) / 4
	estimate.smoothed += (sample - estimate.smoothed) / 8
}

// getDelayLimit returns the longest round trip that shows no congestion.
func (estimate roundTripEstimate) getDelayLimit() time.Duration {
	return estimate.minimum + max(queueDelayTolerance, estimate.minimum/2)
}

// getTimeout returns 0 without a sample.
func (estimate roundTripEstimate) getTimeout() time.Duration {
	return estimate.smoothed + max(4*estimate.variation, estimate.smoothed/2)
}

// queryResult is what a query has shown about the path.
type queryResult uint8

const (
	queryInconclusive queryResult = iota
	queryPrompt
	// queryCongested is a late answer, or the loss of many.
	queryCongested
)

// queryWindow is a congestion window that counts queries. It doubles in each round trip until the first congestion,
// so that a long route is filled while the socket that also receives the heartbeats keeps a short queue. It is safe for concurrent use.
type queryWindow struct {
	minSize float64

	mutex        sync.Mutex
	size         float64
	pendingCount int
	// decreasedAt is zero until the first congestion. Earlier queries say nothing about the present size.
	decreasedAt time.Time
	// waiters is in ascending order of rank, and then of arrival.
	waiters []queryWaiter
}

type queryWaiter struct {
	rank    int
	granted chan struct{}
}

func newQueryWindow(minSize float64) *queryWindow {
	return &queryWindow{minSize: minSize, size: minSize}
}

// acquireSlot serves the lowest rank first. It reports false at the end of ctx. Otherwise releaseSlot must follow.
func (window *queryWindow) acquireSlot(ctx context.Context, rank int) bool {
	waiter := queryWaiter{rank, make(chan struct{})}
	window.mutex.Lock()
	index := sort.Search(len(window.waiters), func(index int) bool { return window.waiters[index].rank > rank })
	window.waiters = slices.Insert(window.waiters, index, waiter)
	window.grantSlotsLocked()
	window.mutex.Unlock()
	select {
	case <-waiter.granted:
		return true
	case <-ctx.Done():
	}
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if index = slices.Index(window.waiters, waiter); index >= 0 {
		window.waiters = slices.Delete(window.waiters, index, index+1)
	} else {
		window.pendingCount--
		window.grantSlotsLocked()
	}
	return false
}

// releaseSlot takes the result of the query that was sent at sentAt.
func (window *queryWindow) releaseSlot(result queryResult, sentAt time.Time) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	switch {
	case result == queryInconclusive, sentAt.Before(window.decreasedAt):
	case result == queryCongested:
		window.size, window.decreasedAt = max(window.size*windowDecrease, window.minSize), time.Now()
	case float64(2*window.pendingCount) < window.size:
		// A window that is not in use has not been tested.
	case window.decreasedAt.IsZero():
		window.size = min(window.size+1, maxQueryWindow)
	default:
		window.size = min(window.size+windowIncrease, maxQueryWindow)
	}
	window.pendingCount--
	window.grantSlotsLocked()
}

func (window *queryWindow) grantSlotsLocked() {
	for ; len(window.waiters) > 0 && window.pendingCount < int(window.size); window.pendingCount++ {
		close(window.waiters[0].granted)
		window.waiters = window.waiters[1:]
	}
}
