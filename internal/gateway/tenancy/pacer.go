package tenancy

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	// burstDuration is the part of the rate that may be sent at once. It covers the resolution of the event loops' timers.
	burstDuration = 40 * time.Millisecond
	// turnDuration is the part of the rate that one session sends in a turn, unless others wait.
	turnDuration = 20 * time.Millisecond
	// minTurnSize applies up to a wait of half of maxDelay.
	minTurnSize = 1 << 10
	// maxDelay keeps a session's wait below every timeout for a session without progress.
	maxDelay = 5 * time.Second
	// recheckInterval lets a waiting session profit from a larger share, and shows its demand in each interval.
	recheckInterval = 100 * time.Millisecond

	// A gateway that stays below its share demands demandFactor times its rate, and at least minDemand.
	demandFactor = 1.25
	minDemand    = model.MinBandwidthDemand
	// repaymentPeriod is the time in which a gateway without sessions asks to cover the bytes that they have sent in advance.
	repaymentPeriod = 250 * time.Millisecond
)

// Pacer limits one direction of a tenant's payload at one gateway. It is safe for concurrent use.
//
// A session sends first, and then waits until the rate has covered its bytes and all earlier ones. So the sessions
// of all event loops take turns without a queue, and one that has been idle sends its next message at once.
type Pacer struct {
	// limit is the tenant's rate in the fleet, in bytes a second, or zero.
	limit atomic.Int64

	mutex sync.Mutex
	// share is this gateway's part of limit. repaymentShare replaces it, unless it is zero, until a session asks for a turn.
	share, repaymentShare float64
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
	rate = max(1, float64(pacer.limit.Load())*cmp.Or(pacer.repaymentShare, pacer.share))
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
// the square root of the number of sessions. Near maxDelay it shrinks to one byte, so that all turns fit into that time.
func (pacer *Pacer) GetTurn(position Position, now time.Duration) (size int, delay time.Duration) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	if pacer.repaymentShare != 0 {
		pacer.advanceLocked(now)
		pacer.repaymentShare = 0
	}
	rate := pacer.advanceLocked(now)
	if delay := pacer.getDelayLocked(float64(position), rate); delay > 0 {
		pacer.hasDelayed = true
		return 0, min(delay, recheckInterval)
	}
	turn, wait := turnDuration.Seconds(), pacer.getDelayLocked(pacer.chargedSize, rate)
	leastSize := minTurnSize * min(1, 2*(maxDelay-burstDuration-wait).Seconds()/maxDelay.Seconds())
	return max(1, int(leastSize), int(rate*turn*turn/(turn+wait.Seconds()))), 0
}

// IsReducedTurn reports whether a result of GetTurn must not be rounded up, because the wait is near its bound.
func IsReducedTurn(size int) bool { return size < minTurnSize }

// GetPosition returns the position of a new session. Without it, sessions that end after one turn would never wait.
func (pacer *Pacer) GetPosition() Position {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return Position(pacer.chargedSize)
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
		pacer.share, pacer.repaymentShare, pacer.coveredSize = 1, 0, pacer.chargedSize
	}
}

func (pacer *Pacer) setShare(share float64, now time.Duration) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.advanceLocked(now)
	pacer.share, pacer.repaymentShare = share, 0
}

// applyShare takes the arbiter's answer to demand. The share of a gateway without sessions only covers its debt, so the next session must not keep that.
func (pacer *Pacer) applyShare(share, demand float64, hasSessions bool, now time.Duration) {
	if hasSessions || demand <= minDemand {
		pacer.setShare(share, now)
		return
	}
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.advanceLocked(now)
	pacer.repaymentShare = share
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

// getDebtDemand replaces the result of sampleDemand while the tenant has no session at this gateway. The other gateways
// leave that part of the limit unused. now may be earlier than the present time.
func (pacer *Pacer) getDebtDemand(now time.Duration) float64 {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.advanceLocked(now)
	return min(1, max(minDemand, (pacer.chargedSize-pacer.coveredSize)/repaymentPeriod.Seconds()/float64(pacer.limit.Load())))
}
