// Package overflow divides the packet rate of an event loop whose tunnel socket overflows. Windows limit
// only guests that obey TCP, and the kernel drops the datagrams of all tenants alike. So the loop
// gives the agents a rate for its heaviest VMs (journal/guest-rate-limits.md). The package has no I/O.
package overflow

import (
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	// Interval is the shortest time between two calls of EndInterval.
	Interval = 100 * time.Millisecond
	// countingPeriod follows each overflow. Only a further overflow in it causes limits, so a single burst or freeze causes none.
	countingPeriod = 10 * time.Second
	// holdPeriod is the time for which a limit outlasts its use.
	holdPeriod = 30 * time.Second
	// bytesPerDatagram relayed bytes exempt one datagram, because the paths already divide that work.
	// It is less than half of a full segment, so that a transfer under a limit doubles in each Interval.
	bytesPerDatagram = 512
	// minBudget, in datagrams a second, covers a measurement in which the loop had no processor.
	minBudget = 10000
	// budgetGrowth doubles the budget in 1.4 s, and so builds a backlog slowly enough to notice it.
	budgetGrowth = 1.05
)

// Source identifies a VM's datagrams. Host is the endpoint that sends them, so no host can get another's VM limited.
type Source struct {
	Host netip.AddrPort
	VM   model.VMID
	VNI  model.VNI
}

// Limit is the rate of one Source in datagrams a second. IsNew is set in its first interval.
type Limit struct {
	Source
	Rate  uint32
	IsNew bool
}

type usage struct {
	source Source
	// datagramCount and byteCount belong to the current interval.
	datagramCount, byteCount int
	// rate is the last limit in datagrams a second, or 0. The limit ends at heldUntil.
	rate      float64
	heldUntil time.Duration
}

// Limiter belongs to one loop. Its zero value is ready, and counts nothing until an overflow.
type Limiter struct {
	intervalStart, countingEnd time.Duration
	// dropCount is the socket's counter at intervalStart.
	dropCount uint32
	// usages is nil while the Limiter does not count. last is that of the last CountDatagram.
	usages map[Source]*usage
	last   *usage
	// budget is the rate of all datagrams that no relayed bytes exempt.
	budget float64
}

// IsCounting reports whether CountDatagram must be called.
func (limiter *Limiter) IsCounting() bool { return limiter.usages != nil }

// CountDatagram takes a data packet that the loop has read.
func (limiter *Limiter) CountDatagram(source Source) {
	if limiter.last == nil || limiter.last.source != source {
		if limiter.last = limiter.usages[source]; limiter.last == nil {
			limiter.last = &usage{source: source}
			limiter.usages[source] = limiter.last
		}
	}
	limiter.last.datagramCount++
}

// CountRelayedBytes takes the bytes that the last datagram has delivered or acknowledged.
func (limiter *Limiter) CountRelayedBytes(count int) {
	if limiter.last != nil {
		limiter.last.byteCount += count
	}
}

// IsIntervalOver reports whether EndInterval is due.
func (limiter *Limiter) IsIntervalOver(now time.Duration) bool {
	return now-limiter.intervalStart >= Interval
}

// EndInterval takes the socket's count of dropped messages, and whether old datagrams wait in it.
// It returns the limits that are in force.
func (limiter *Limiter) EndInterval(now time.Duration, dropCount uint32, hasBacklog bool) (limits []Limit) {
	seconds, hasOverflowed := (now - limiter.intervalStart).Seconds(), dropCount != limiter.dropCount
	limiter.intervalStart, limiter.dropCount, limiter.last = now, dropCount, nil
	if hasOverflowed {
		limiter.countingEnd = now + countingPeriod
	}
	if !hasOverflowed && !limiter.IsCounting() {
		return nil
	}
	limiter.updateBudget(now, seconds, hasOverflowed || hasBacklog)
	shares := limiter.divideBudget(seconds)
	for source, u := range limiter.usages {
		share := shares[source.VNI]
		if hasOverflowed && u.getDemand(seconds) > share {
			u.heldUntil = now + holdPeriod
		}
		if now >= u.heldUntil {
			delete(limiter.usages, source)
			continue
		}
		rate := math.Ceil(share + float64(u.byteCount)/bytesPerDatagram/seconds)
		limits = append(limits, Limit{Source: source, Rate: uint32(rate), IsNew: u.rate == 0})
		u.rate, u.datagramCount, u.byteCount = rate, 0, 0
	}
	switch {
	case len(limiter.usages) > 0:
	case now < limiter.countingEnd:
		limiter.usages, limiter.budget = map[Source]*usage{}, 0
	default:
		limiter.usages = nil
	}
	return limits
}

// getDemand returns the rate of the datagrams that no relayed bytes exempt.
func (u *usage) getDemand(seconds float64) float64 {
	return float64(max(0, u.datagramCount-u.byteCount/bytesPerDatagram)) / seconds
}

// updateBudget lowers the budget to half of what a saturated loop has read. Otherwise it grows while a
// limit is in use, so that a limited VM gets the capacity that no other needs.
func (limiter *Limiter) updateBudget(now time.Duration, seconds float64, isSaturated bool) {
	totalDemand, isLimitUsed := 0.0, false
	for _, u := range limiter.usages {
		totalDemand += u.getDemand(seconds)
		if u.rate != 0 && float64(2*u.datagramCount) >= u.rate*seconds {
			u.heldUntil, isLimitUsed = now+holdPeriod, true
		}
	}
	switch {
	case isSaturated:
		limiter.budget = max(minBudget, totalDemand/2)
	case isLimitUsed:
		limiter.budget *= budgetGrowth
	}
}

// divideBudget divides it among the overlays, and returns the share of one VM in each. A limit hides
// its VM's demand, which therefore counts as infinite.
func (limiter *Limiter) divideBudget(seconds float64) map[model.VNI]float64 {
	vmDemands, overlayDemands := map[model.VNI][]float64{}, map[model.VNI]float64{}
	for source, u := range limiter.usages {
		demand := u.getDemand(seconds)
		if u.rate != 0 {
			demand = math.Inf(1)
		}
		vmDemands[source.VNI] = append(vmDemands[source.VNI], demand)
		overlayDemands[source.VNI] += demand
	}
	overlayShare := getFairShare(limiter.budget, slices.Collect(maps.Values(overlayDemands)))
	shares := map[model.VNI]float64{}
	for vni, demands := range vmDemands {
		shares[vni] = getFairShare(overlayShare, demands)
	}
	return shares
}

// getFairShare returns the max-min fair share of budget: smaller demands are met, and the others
// divide the remainder equally. It sorts demands.
func getFairShare(budget float64, demands []float64) (share float64) {
	slices.Sort(demands)
	for index, demand := range demands {
		if share = budget / float64(len(demands)-index); demand > share {
			break
		}
		budget -= demand
	}
	return share
}
