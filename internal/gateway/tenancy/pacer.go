package tenancy

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// burstDuration is the part of the rate that may be sent at once. It covers the resolution of the event loops' timers.
	burstDuration = 40 * time.Millisecond
	// turnDuration is the part of the rate that one session sends in a turn, unless others wait.
	turnDuration = 20 * time.Millisecond
	minTurnSize  = 1 << 10
	// maxDelay keeps a session's wait below every timeout for a session without progress.
	maxDelay = 5 * time.Second
	// recheckInterval lets a waiting session profit from a larger share, and shows its demand in each interval.
	recheckInterval = 100 * time.Millisecond

	// A gateway that stays below its share demands demandFactor times its rate, and at least minDemand.
	demandFactor = 1.25
	minDemand    = 1.0 / 256
)

// Pacer limits one direction of a tenant's payload at one gateway. It is safe for concurrent use.
//
// A session sends first, and then waits until the rate has covered its bytes and all earlier ones. So the sessions
// of all event loops take turns without a queue, and one that has been idle sends its next message at once.
type Pacer struct {
	// limit is the tenant's rate in the fleet, in bytes a second, or zero.
	limit atomic.Int64

	mutex sync.Mutex
	// share is this gateway's part of limit.
	share float64
	// chargedSize counts all bytes, and coveredSize those of them that the rate has covered by updatedAt.
	chargedSize, coveredSize float64
	updatedAt                time.Duration
	// byteCount and hasDelayed describe the time since the last sampleDemand.
	byteCount  int
	hasDelayed bool
}

// Position is a count of a Pacer's bytes. The zero value never waits.
type Position float64

// IsLimited reports whether a sender must call GetTurn and Charge.
func (pacer *Pacer) IsLimited() bool { return pacer.limit.Load() != 0 }

// advanceLocked returns the rate in bytes a second. Each event loop has its own reading of the clock, so now may go back.
func (pacer *Pacer) advanceLocked(now time.Duration) (rate float64) {
	rate = max(1, float64(pacer.limit.Load())*pacer.share)
	coveredSize := pacer.coveredSize + rate*max(0, now-pacer.updatedAt).Seconds()
	pacer.coveredSize, pacer.updatedAt = min(max(coveredSize, pacer.chargedSize-rate*maxDelay.Seconds()), pacer.chargedSize), max(now, pacer.updatedAt)
	return rate
}

// getDelayLocked returns the time until the rate has covered position, apart from the burst.
func (pacer *Pacer) getDelayLocked(position, rate float64) time.Duration {
	return max(0, time.Duration(max(0, position-pacer.coveredSize)/rate*float64(time.Second))-burstDuration)
}

// GetTurn takes the result of a session's last Charge. It returns either the bytes that the session may send, or
// the time after which it must ask again. A turn shrinks as the wait grows, so that the wait is proportional to
// the square root of the number of sessions.
func (pacer *Pacer) GetTurn(position Position, now time.Duration) (size int, delay time.Duration) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	rate := pacer.advanceLocked(now)
	if delay := pacer.getDelayLocked(float64(position), rate); delay > 0 {
		pacer.hasDelayed = true
		return 0, min(delay, recheckInterval)
	}
	turn := turnDuration.Seconds()
	return max(minTurnSize, int(rate*turn*turn/(turn+pacer.getDelayLocked(pacer.chargedSize, rate).Seconds()))), 0
}

// Charge counts size bytes that a session has sent.
func (pacer *Pacer) Charge(size int, now time.Duration) Position {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	rate := pacer.advanceLocked(now)
	// Bytes beyond maxDelay are not charged. Otherwise advanceLocked would count the earliest ones as covered, which ends their sessions' waits.
	pacer.chargedSize = min(pacer.chargedSize+float64(size), pacer.coveredSize+rate*maxDelay.Seconds())
	pacer.byteCount += size
	return Position(pacer.chargedSize)
}

// setLimit takes bytes a second. A tenant's first limit starts with the whole of it.
func (pacer *Pacer) setLimit(limit int64) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	if pacer.limit.Swap(limit) == 0 {
		pacer.share, pacer.coveredSize = 1, pacer.chargedSize
	}
}

func (pacer *Pacer) setShare(share float64, now time.Duration) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.advanceLocked(now)
	pacer.share = share
}

// sampleDemand returns the part of the limit that the gateway could have used in the past interval.
func (pacer *Pacer) sampleDemand(interval time.Duration) float64 {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	demand := 1.0
	if !pacer.hasDelayed {
		demand = min(1, max(minDemand, demandFactor*float64(pacer.byteCount)/interval.Seconds()/float64(pacer.limit.Load())))
	}
	pacer.byteCount, pacer.hasDelayed = 0, false
	return demand
}
