package path

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// linkTargetDelay is the standing queue above which the rate falls.
	linkTargetDelay = 5 * time.Millisecond
	// An epoch lasts for minLinkEpoch and a round trip. Its delay is the lowest sample, which scheduling noise does not raise.
	minLinkEpoch = 100 * time.Millisecond
	// An epoch with a queue sets the rate to rateDecrease of the heaviest tenant's.
	rateDecrease  = 0.85
	minTenantRate = 32 << 10
	// The nth epoch in a series without a queue raises the rate by n times rateIncrease, or once unless a tenant has used minUsedShare of it.
	rateIncrease = 0.01
	minUsedShare = 0.9
	// A series beyond slowIncreaseCount shows that the link has changed. Its steps grow by fastRateIncrease, up to a doubling.
	slowIncreaseCount = 20
	fastRateIncrease  = 0.1
	// A long queue gets the decrease that ends it within drainTime, and no further one.
	drainTime = time.Second
	// The decreases end at a floor, which is a share of the traffic with which the link had a queue. A delay
	// without loss that changes by less than minQueueSpeed of the time may be a route's, and has a higher floor.
	queueFloorShare = 0.5
	levelFloorShare = 0.8
	minQueueSpeed   = 0.05
	// A delay that stays for floorTimeout at the floor, or for progressTimeout without loss, is not that
	// of bulk traffic. The next episode then waits for a time that doubles from minRetryDelay to maxRetryDelay.
	floorTimeout    = 1500 * time.Millisecond
	progressTimeout = 10 * time.Second
	minRetryDelay   = 4 * time.Second
	maxRetryDelay   = time.Minute
	// An episode also ends when no tenant has waited for idleTimeout.
	idleTimeout = 3 * time.Second
	// A tenant may save linkBurstTime of the rate, and owe maxLinkDebt.
	linkBurstTime = 5 * time.Millisecond
	maxLinkDebt   = 200 * time.Millisecond
	// The waiting flows of a tenant in one loop share linkRoundTime of the rate, in turns of at most linkBurstTime.
	linkRoundTime = 500 * time.Millisecond
	// minLinkTurnCost is two full segments, which every positive allowance permits.
	minLinkTurnCost = 3 << 10
)

// Link keeps the bulk traffic of a gateway's loops just below the rate of a saturated link, so that the link has no
// queue in which control messages and interactive bytes wait or are lost. It is safe for concurrent use.
//
// During an episode, every tenant has the same limit on the paths that have shown the queue. The delay
// controls that limit, so the result is max-min fair, and a tenant below it never waits. journal/link-shaping.md has the measurements.
type Link struct {
	// episode identifies the present episode, or is zero.
	episode atomic.Uint64

	mutex        sync.Mutex
	episodeCount uint64
	// retryAt is the earliest start of the next episode.
	retryAt, retryDelay time.Duration
	linkControl
}

// linkControl is the state of one episode.
type linkControl struct {
	// rate is each tenant's limit in cost per second. It is infinite until the first decrease.
	rate    float64
	tenants map[string]*linkTenant
	// delay is the lowest sample since epochStart, and previousDelay that of the epoch before.
	epochStart, delay, previousDelay time.Duration
	hasLoss                          bool
	// increaseCount counts the increases since the last decrease.
	increaseCount int
	// meanRate is a moving average of all tenants' traffic. capacity is its highest value beside a queue.
	meanRate, capacity float64
	// floorTime sums the epochs that had a queue at the floor, since the traffic was last near capacity.
	floorTime time.Duration
	// progressAt is the last time at which the delay fell, was below the target or came with loss.
	progressAt, waitedAt time.Duration
}

// linkSample describes a receipt on one of the episode's paths.
type linkSample struct {
	delay, sentAt time.Duration
	hasLoss       bool
}

type linkTenant struct {
	// readyAt is the time at which the rate has covered all charges.
	readyAt time.Duration
	// usedCost is the traffic since epochStart.
	usedCost int
}

// joinEpisode returns the present episode. It starts one if it may, and otherwise returns zero.
func (link *Link) joinEpisode(now time.Duration) uint64 {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if link.episode.Load() == 0 && now >= link.retryAt {
		link.linkControl = linkControl{rate: math.Inf(1), tenants: map[string]*linkTenant{}, epochStart: now, delay: math.MaxInt64, progressAt: now, waitedAt: now}
		link.episodeCount++
		link.episode.Store(link.episodeCount)
	}
	return link.episode.Load()
}

func (link *Link) addSample(sample linkSample, now time.Duration) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if link.delay = min(link.delay, sample.delay); sample.hasLoss {
		link.progressAt, link.hasLoss = now, true
	}
	elapsed := now - link.epochStart
	if link.episode.Load() == 0 || elapsed < minLinkEpoch || sample.sentAt < link.epochStart {
		return
	}
	var topRate, totalRate float64
	for name, tenant := range link.tenants {
		usedRate := float64(tenant.usedCost) / elapsed.Seconds()
		topRate, totalRate, tenant.usedCost = max(topRate, usedRate), totalRate+usedRate, 0
		if usedRate == 0 && tenant.readyAt < now {
			delete(link.tenants, name)
		}
	}
	link.adjustRate(topRate, totalRate, now)
	link.epochStart, link.previousDelay, link.delay = now, link.delay, math.MaxInt64
	link.hasLoss = false
	switch {
	case now-link.progressAt >= progressTimeout || link.floorTime >= floorTimeout:
		if now-link.retryAt > maxRetryDelay {
			link.retryDelay = 0
		}
		link.retryDelay = min(max(2*link.retryDelay, minRetryDelay), maxRetryDelay)
		link.retryAt = now + link.retryDelay
		link.episode.Store(0)
	case now-link.waitedAt >= idleTimeout:
		link.episode.Store(0)
	}
}

func (control *linkControl) adjustRate(topRate, totalRate float64, now time.Duration) {
	control.meanRate = (3*cmp.Or(control.meanRate, totalRate) + totalRate) / 4
	if control.meanRate >= rateDecrease*control.capacity {
		control.floorTime = 0
	}
	if control.delay <= linkTargetDelay {
		control.progressAt = now
		control.increaseRate(topRate)
		return
	}
	control.capacity, control.increaseCount = max(control.capacity, control.meanRate), 0
	elapsed := now - control.epochStart
	// drainSpeed is the part of the link's rate that is spare.
	drainSpeed := (control.previousDelay - control.delay).Seconds() / elapsed.Seconds()
	floorShare := levelFloorShare
	if control.hasLoss || math.Abs(drainSpeed) >= minQueueSpeed {
		floorShare = queueFloorShare
	}
	isDraining := drainSpeed >= minQueueSpeed
	if isDraining {
		control.progressAt = now
	}
	switch {
	case topRate == 0 && control.capacity == 0, drainSpeed*drainTime.Seconds() >= control.delay.Seconds():
	case totalRate > floorShare*control.capacity:
		// Windows that are already open do not obey the rate, so a decrease starts from the traffic.
		share := min(max(1-control.delay.Seconds()/drainTime.Seconds(), queueFloorShare), rateDecrease)
		control.rate = max(share*topRate, minTenantRate)
	case !isDraining:
		control.floorTime += elapsed
	}
}

func (control *linkControl) increaseRate(topRate float64) {
	if control.waitedAt < control.epochStart {
		return
	}
	switch control.increaseCount++; {
	case control.increaseCount > slowIncreaseCount:
		control.rate *= min(1+float64(control.increaseCount-slowIncreaseCount)*fastRateIncrease, 2)
	case topRate < minUsedShare*control.rate:
		// Guests that pace their data use a larger window late, and then all at once.
		control.rate *= 1 + rateIncrease
	default:
		control.rate *= 1 + float64(control.increaseCount)*rateIncrease
	}
}

// chargeLocked returns the time at which the rate has covered the tenant's earlier charges.
func (link *Link) chargeLocked(tenantName string, cost, usedCost int, now time.Duration) time.Duration {
	tenant := link.tenants[tenantName]
	if tenant == nil {
		tenant = &linkTenant{}
		link.tenants[tenantName] = tenant
	}
	start := max(tenant.readyAt, now-linkBurstTime)
	tenant.readyAt = min(start+time.Duration(float64(cost)/link.rate*float64(time.Second)), now+maxLinkDebt)
	tenant.usedCost += usedCost
	return start
}

// chargeTenant adds cost, which is negative for an unused part of a turn, to the tenant's debt. usedCost has crossed the link.
func (link *Link) chargeTenant(tenantName string, cost, usedCost int, now time.Duration) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.chargeLocked(tenantName, cost, usedCost, now)
}

// reserveTurn charges the tenant for the turn of one of flowCount waiting flows, and returns its cost and its time.
func (link *Link) reserveTurn(tenantName string, flowCount int, now time.Duration) (cost int, dueAt time.Duration) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	// Only bulk traffic causes samples, so this is the first after a pause.
	if now-link.epochStart >= progressTimeout {
		link.episode.Store(0)
	}
	if link.episode.Load() == 0 {
		return quantum, now
	}
	turnTime := min(linkRoundTime/time.Duration(flowCount), linkBurstTime)
	cost = int(min(max(link.rate*turnTime.Seconds(), minLinkTurnCost), quantum))
	if dueAt = link.chargeLocked(tenantName, cost, 0, now); dueAt > now {
		link.waitedAt = now
	}
	return cost, dueAt
}
