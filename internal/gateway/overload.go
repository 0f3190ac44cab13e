package gateway

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/model"
)

// journal/loop-overload.md has the measurements for these values. A sample is taken in each locator.ProbeInterval.
const (
	// maxLoopDelay is half of TCP's minimum retransmission timeout, beyond which the guests'
	// retransmissions add to the load.
	maxLoopDelay = 100 * time.Millisecond
	// overloadSampleCount samples outlast the backlog of a short freeze or of a resume.
	overloadSampleCount = 5

	// A recovery starts at initialRecoveryFraction of the sessions in each second, and at least at
	// minRecoveryRate. The rate doubles in five samples below maxRecoveryDelay, up to maxRecoveryRate.
	maxRecoveryDelay        = 20 * time.Millisecond
	initialRecoveryFraction = 0.02
	minRecoveryRate         = 20
	maxRecoveryRate         = 10000
	recoveryGrowthFactor    = 1.15
	// A longer delay suspends the recovery for maxPauseSampleCount samples, and afterwards only its growth.
	maxPauseSampleCount = 150

	// maxLimitedTenantCount bounds the list in a report. An overload with more causes limits all tenants.
	maxLimitedTenantCount = 32
)

// overloadDetector decides, without I/O, whether one loop is overloaded. It counts up for a delay of
// maxLoopDelay or more and down for a shorter one, and changes its state only at the ends of the range.
type overloadDetector struct {
	count        int
	isOverloaded atomic.Bool
}

func (detector *overloadDetector) addSample(delay time.Duration) {
	if delay >= maxLoopDelay {
		detector.count = min(detector.count+1, overloadSampleCount)
	} else {
		detector.count = max(detector.count-1, 0)
	}
	if detector.count == 0 || detector.count == overloadSampleCount {
		detector.isOverloaded.Store(detector.count > 0)
	}
}

// tenantCosts holds the recent work of the overloaded loops for each tenant.
type tenantCosts map[string]float64

// selectCauses returns the sorted names of the tenants that cause an overload, or nil if it has no
// particular cause. A cause has at least half the cost of the tenant to which a random unit of work
// belongs, which ignores any number of small tenants. Together, the causes have most of the cost.
func (costs tenantCosts) selectCauses() (names []string) {
	var total, sumOfSquares, selectedTotal float64
	for _, cost := range costs {
		total += cost
		sumOfSquares += cost * cost
	}
	for name, cost := range costs {
		if 2*cost*total >= sumOfSquares {
			names = append(names, name)
			selectedTotal += cost
		}
	}
	if 2*selectedTotal <= total || len(names) > maxLimitedTenantCount {
		return nil
	}
	slices.Sort(names)
	return names
}

// loadSample is the state of all loops at one time.
type loadSample struct {
	isOverloaded bool
	medianDelay  time.Duration
	// causes is the result of tenantCosts.selectCauses.
	causes []string
}

// loadControl limits a gateway's new connections, without I/O. After an overload it raises the limit
// gradually, because the refused clients would return together and overload the gateway again.
type loadControl struct {
	isOverloaded bool
	// recoveryRate is zero once the recovery has ended. isRecoveryPaused suspends it for one sample.
	recoveryRate     rate.Limit
	isRecoveryPaused bool
	// delayedSampleCount counts the consecutive samples from maxRecoveryDelay on, without an overload.
	delayedSampleCount int
	// limitedTenants names the causes of the latest overload. If it is nil, the limit applies to all tenants.
	limitedTenants []string
}

func (control *loadControl) addSample(sample loadSample, sessionCount int) {
	isDelayed := sample.medianDelay >= maxRecoveryDelay
	if control.delayedSampleCount++; sample.isOverloaded || !isDelayed {
		control.delayedSampleCount = 0
	}
	control.isOverloaded, control.isRecoveryPaused = sample.isOverloaded, isDelayed && control.delayedSampleCount <= maxPauseSampleCount
	switch {
	case sample.isOverloaded:
		control.limitedTenants = sample.causes
		control.recoveryRate = max(minRecoveryRate, initialRecoveryFraction*rate.Limit(sessionCount))
	case isDelayed:
	case control.recoveryRate >= maxRecoveryRate:
		control.recoveryRate = 0
	default:
		control.recoveryRate *= recoveryGrowthFactor
	}
}

// isLimited reports whether the admission rate applies to the named tenant. An unknown tenant, "", may be any.
func (control loadControl) isLimited(tenant string) bool {
	return control.limitedTenants == nil || tenant == "" || slices.Contains(control.limitedTenants, tenant)
}

// listRefusedTenants returns nil if the gateway refuses no tenant, or all.
func (control loadControl) listRefusedTenants() []string {
	if control.isRefusing() {
		return control.limitedTenants
	}
	return nil
}

func (control loadControl) isRefusingAll() bool {
	return control.isRefusing() && control.limitedTenants == nil
}

func (control loadControl) isRefusing() bool { return control.getAdmissionRate() == 0 }

// getAdmissionRate applies to the limited tenants' TLS connections, and separately to their public ones.
func (control loadControl) getAdmissionRate() rate.Limit {
	switch {
	case control.recoveryRate == 0:
		return rate.Inf
	case control.isOverloaded || control.isRecoveryPaused:
		return 0
	}
	return control.recoveryRate
}

// monitoredLoop is an event loop with the state of its load.
type monitoredLoop struct {
	*loop.Loop
	overloadDetector
	fleetLoopCount int
}

// sampleLoopDelays closes the gate while at least half of the loops are overloaded. Fewer are probably
// busy with particular sessions, and not short of processors, so selectLoop only avoids them.
func (inc *incarnation) sampleLoopDelays() {
	delays, overloadedCount := make([]time.Duration, len(inc.loops)), 0
	for index, eventLoop := range inc.loops {
		delays[index] = eventLoop.SampleDelay(inc.getTime())
		inc.metrics.loopDelay.Observe(delays[index].Seconds())
		if eventLoop.addSample(delays[index]); eventLoop.isOverloaded.Load() {
			overloadedCount++
		}
	}
	slices.Sort(delays)
	sample := loadSample{isOverloaded: 2*overloadedCount >= len(inc.loops), medianDelay: delays[len(delays)/2], causes: inc.sumTenantCosts().selectCauses()}
	previous, current := inc.gate.updateLoad(sample)
	if current.isRefusing() != previous.isRefusing() || !slices.Equal(current.listRefusedTenants(), previous.listRefusedTenants()) {
		inc.reporter.Trigger()
	}
	if current.isOverloaded && previous.recoveryRate == 0 {
		slog.Warn("event loops overloaded; limiting new sessions", "overloaded_loop_count", overloadedCount, "session_count", current.sessionCount, "tenants", sample.causes)
	} else if current.recoveryRate == 0 && previous.recoveryRate != 0 {
		slog.Info("event loops recovered from the overload", "session_count", current.sessionCount)
	}
}

func (inc *incarnation) sumTenantCosts() tenantCosts {
	overlayCosts := map[model.VNI]int{}
	for _, loop := range inc.loops {
		if loop.isOverloaded.Load() {
			loop.AddOverlayCosts(overlayCosts)
		}
	}
	costs := tenantCosts{}
	for vni, cost := range overlayCosts {
		costs[inc.gate.getOverlayTenant(vni)] += float64(cost)
	}
	return costs
}

// GetAdmissionRate implements public.Gateway.
func (inc *incarnation) GetAdmissionRate(tenant string) rate.Limit {
	if status := inc.gate.getStatus(); status.isLimited(tenant) {
		return status.getAdmissionRate()
	}
	return rate.Inf
}

// selectLoop returns the loop with the fewest sessions, and an overloaded one only if all are.
func (inc *incarnation) selectLoop() *monitoredLoop {
	getCost := func(eventLoop *monitoredLoop) int {
		if eventLoop.isOverloaded.Load() {
			return loop.MaxSessionCount + eventLoop.SessionCount()
		}
		return eventLoop.SessionCount()
	}
	return slices.MinFunc(inc.loops, func(a, b *monitoredLoop) int { return cmp.Compare(getCost(a), getCost(b)) })
}
