// Package arbiter divides each tenant's limits among the gateways.
//
// Every gateway tells every control node what it uses, and asks one of them for each new session of a limited
// tenant. So that node decides on all of them in order, and the next one can replace it at once. Nothing is
// stored: the gateways repeat their loads to a node that has restarted. See journal/tenant-limits.md.
package arbiter

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// silenceTimeout ends the count of a gateway that has no verdict, but no longer reaches this node.
	silenceTimeout = 30 * time.Second
	// suspicionTimeout outlasts a dead gateway's wait for its verdict, so only a partition changes the arbiter.
	suspicionTimeout = 5 * time.Second
	recountInterval  = time.Second
	// warmupPeriod bounds the wait for the first request of each gateway.
	warmupPeriod = 3 * time.Second
	// debtTimeout ends a load without sessions that its gateway does not renew, as one of 0.2.0 after the tenant's deletion.
	debtTimeout = time.Second
)

// ErrIncomplete refuses a request with changes to loads that the Arbiter does not have.
var ErrIncomplete = errors.New("the control node lacks the gateway's earlier loads")

// Arbiter is safe for concurrent use.
type Arbiter struct {
	isDead func(model.IncarnationID) bool
	// listGateways returns the incarnations that should report, or false if they are not known.
	listGateways func() ([]model.IncarnationID, bool)

	mutex    sync.Mutex
	gateways map[model.IncarnationID]*gatewayLoads
	// firstRequestAt is that of the first request after silenceTimeout without any.
	firstRequestAt time.Time
	isReady        bool
	// silentCount is the result of countSilentGateways at countedAt. silentSince has the gateways that it then expected.
	silentCount uint32
	countedAt   time.Time
	silentSince map[model.IncarnationID]time.Time
}

type gatewayLoads struct {
	sequence uint64
	heardAt  time.Time
	// loads has the tenants with sessions, and those whose ended sessions have sent bytes in advance.
	loads map[string]*ovgatev1.TenantLoad
	// debtTimes has the time of each of loads that has no session.
	debtTimes map[string]time.Time
}

// New returns an Arbiter without loads.
func New(isDead func(model.IncarnationID) bool, listGateways func() ([]model.IncarnationID, bool)) *Arbiter {
	return &Arbiter{isDead: isDead, listGateways: listGateways, gateways: map[model.IncarnationID]*gatewayLoads{}}
}

// ShareLimits takes over the loads of request.
func (arbiter *Arbiter) ShareLimits(request *ovgatev1.ShareLimitsRequest, now time.Time) (*ovgatev1.ShareLimitsResponse, error) {
	arbiter.mutex.Lock()
	defer arbiter.mutex.Unlock()
	maps.DeleteFunc(arbiter.gateways, func(_ model.IncarnationID, gateway *gatewayLoads) bool {
		return now.Sub(gateway.heardAt) > silenceTimeout
	})
	if len(arbiter.gateways) == 0 {
		arbiter.firstRequestAt, arbiter.isReady = now, false
	}
	incarnation := model.IncarnationID(request.Incarnation)
	caller := arbiter.gateways[incarnation]
	switch {
	case request.IsComplete && (caller == nil || request.Sequence > caller.sequence):
		caller = &gatewayLoads{loads: map[string]*ovgatev1.TenantLoad{}, debtTimes: map[string]time.Time{}}
		arbiter.gateways[incarnation] = caller
	case caller == nil || request.Sequence != caller.sequence+1:
		return nil, ErrIncomplete
	}
	caller.sequence, caller.heardAt = request.Sequence, now
	for tenant, reportedAt := range caller.debtTimes {
		if now.Sub(reportedAt) > debtTimeout {
			delete(caller.loads, tenant)
			delete(caller.debtTimes, tenant)
		}
	}
	arbiter.isReady = arbiter.isReady || now.Sub(arbiter.firstRequestAt) >= warmupPeriod || arbiter.hasAllGateways()

	var others []*gatewayLoads
	for id, gateway := range arbiter.gateways {
		if id != incarnation && len(request.Loads) > 0 && !arbiter.isDead(id) {
			others = append(others, gateway)
		}
	}
	response := &ovgatev1.ShareLimitsResponse{IsReady: arbiter.isReady, SilentGatewayCount: arbiter.countSilentGateways(now)}
	for _, load := range request.Loads {
		share := computeShare(load, others)
		delete(caller.debtTimes, load.Tenant)
		switch load.SessionCount += share.GrantedCount; {
		case load.SessionCount > 0:
			caller.loads[load.Tenant] = load
		case max(load.UploadDemand, load.DownloadDemand) > model.MinBandwidthDemand:
			caller.loads[load.Tenant], caller.debtTimes[load.Tenant] = load, now
		default:
			delete(caller.loads, load.Tenant)
		}
		response.Shares = append(response.Shares, share)
	}
	return response, nil
}

func (arbiter *Arbiter) hasAllGateways() bool {
	expected, isKnown := arbiter.listGateways()
	return isKnown && !slices.ContainsFunc(expected, func(id model.IncarnationID) bool { return arbiter.gateways[id] == nil })
}

// countSilentGateways returns the number of live gateways whose loads may be outdated or missing.
func (arbiter *Arbiter) countSilentGateways(now time.Time) uint32 {
	if now.Sub(arbiter.countedAt) < recountInterval {
		return arbiter.silentCount
	}
	expected, _ := arbiter.listGateways() // Without a quorum, these are the last known ones.
	previous := arbiter.silentSince
	arbiter.silentCount, arbiter.countedAt, arbiter.silentSince = 0, now, map[model.IncarnationID]time.Time{}
	for _, id := range expected {
		since := cmp.Or(previous[id], now)
		if gateway := arbiter.gateways[id]; gateway != nil {
			since = gateway.heardAt
		}
		if arbiter.silentSince[id] = since; now.Sub(since) > suspicionTimeout {
			arbiter.silentCount++
		}
	}
	return arbiter.silentCount
}

func computeShare(load *ovgatev1.TenantLoad, others []*gatewayLoads) *ovgatev1.TenantShare {
	share := &ovgatev1.TenantShare{GrantedCount: load.RequestedCount}
	uploads, downloads := []float64{load.UploadDemand}, []float64{load.DownloadDemand}
	activeCount := 1
	for _, gateway := range others {
		if other := gateway.loads[load.Tenant]; other != nil {
			share.OtherSessionCount += other.SessionCount
			activeCount += int(min(1, other.SessionCount))
			uploads, downloads = append(uploads, other.UploadDemand), append(downloads, other.DownloadDemand)
		}
	}
	if load.MaxSessions > 0 {
		share.GrantedCount = min(load.RequestedCount, load.MaxSessions-min(load.MaxSessions, load.SessionCount+share.OtherSessionCount))
	}
	divide := func(demand float64, demands []float64) float64 {
		// With more than its demand, a gateway without sessions would cover its debt with bandwidth that the others use.
		if load.SessionCount+share.GrantedCount == 0 && demand > model.MinBandwidthDemand {
			return min(demand, computeFairShare(demand, demands, activeCount))
		}
		return computeFairShare(demand, demands, activeCount)
	}
	share.UploadShare, share.DownloadShare = divide(load.UploadDemand, uploads), divide(load.DownloadDemand, downloads)
	return share
}

// computeFairShare returns the max-min fair share of demand, which is one of demands. What no
// demand needs is divided evenly among the activeCount gateways with sessions. It sorts demands.
func computeFairShare(demand float64, demands []float64, activeCount int) float64 {
	slices.Sort(demands)
	remainder := 1.0
	for index, smallest := range demands {
		if level := remainder / float64(len(demands)-index); smallest >= level {
			return min(demand, level)
		}
		remainder -= smallest
	}
	return demand + remainder/float64(activeCount)
}
