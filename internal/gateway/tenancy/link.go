package tenancy

import (
	"cmp"
	"fmt"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// Link is the state of the ShareLimits calls to one control node. One goroutine calls BuildRequest and
// ApplyResponse alternately. The arbiter, which decides, is the ready control node that misses the fewest
// gateways, and then has the lowest name.
type Link struct {
	// Changed is notified when the next request has new content.
	Changed wait.Signal

	// The mutex of table guards the remaining fields.
	table       *Table
	controlName string
	isReady     bool
	// silentCount is ShareLimitsResponse.SilentGatewayCount.
	silentCount uint32
	// hasLoads is set while the control node has all loads, apart from changed.
	hasLoads bool
	sequence uint64
	changed  map[*tenant]struct{}
	// requested has one element for each load of the request in progress.
	requested []requestedLoad
}

type requestedLoad struct {
	state   *tenant
	waiters []chan<- error
	load    *ovgatev1.TenantLoad
}

// NewLink adds a control node.
func (table *Table) NewLink() *Link {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	link := &Link{Changed: wait.NewSignal(), table: table, changed: map[*tenant]struct{}{}}
	table.links = append(table.links, link)
	return link
}

func (table *Table) findArbiterLocked() (arbiter *Link) {
	for _, link := range table.links {
		if link.isReady && (arbiter == nil || cmp.Or(cmp.Compare(link.silentCount, arbiter.silentCount), cmp.Compare(link.controlName, arbiter.controlName)) < 0) {
			arbiter = link
		}
	}
	return arbiter
}

// markChangedLocked makes every Link but except, which may be nil, send the load of state.
func (table *Table) markChangedLocked(state *tenant, except *Link) {
	for _, link := range table.links {
		if link != except {
			link.markChanged(state)
		}
	}
}

func (link *Link) markChanged(state *tenant) {
	link.changed[state] = struct{}{}
	link.Changed.Notify()
}

// submitWaitersLocked gives the waiters of state to the arbiter. Without one, the last known count of the other gateways decides.
func (table *Table) submitWaitersLocked(state *tenant) {
	if len(state.waiters) == 0 {
		return
	}
	if arbiter := table.findArbiterLocked(); arbiter != nil {
		arbiter.markChanged(state)
		return
	}
	grantedCount := len(state.waiters)
	if limit := int(state.record.MaxSessions); limit > 0 {
		grantedCount = limit - state.sessionCount - state.otherCount
	}
	table.answerWaitersLocked(state, state.waiters, grantedCount, nil)
	state.waiters = nil
}

// answerWaitersLocked admits the first grantedCount of waiters. arbiter, unless it is nil, has already counted them.
func (table *Table) answerWaitersLocked(state *tenant, waiters []chan<- error, grantedCount int, arbiter *Link) {
	for index, decision := range waiters {
		if index >= grantedCount {
			decision <- fmt.Errorf("%w, which is %d", ErrSessionLimit, state.record.MaxSessions)
			continue
		}
		state.sessionCount++
		table.markChangedLocked(state, arbiter)
		decision <- nil
	}
}

// BuildRequest returns the next request.
func (link *Link) BuildRequest(incarnation uint64) *ovgatev1.ShareLimitsRequest {
	table := link.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	link.sequence++
	request := &ovgatev1.ShareLimitsRequest{Incarnation: incarnation, Sequence: link.sequence, IsComplete: !link.hasLoads}
	if request.IsComplete {
		for _, state := range table.tenants {
			if state.sessionCount > 0 && state.isLimited() || state.hasDemand() {
				link.changed[state] = struct{}{}
			}
		}
	}
	isArbiter := table.findArbiterLocked() == link
	for state := range link.changed {
		requested := requestedLoad{state: state}
		if isArbiter {
			requested.waiters, state.waiters = state.waiters, nil
		}
		load := &ovgatev1.TenantLoad{
			Tenant: state.record.Name, MaxSessions: state.record.MaxSessions, RequestedCount: uint32(len(requested.waiters)),
			UploadDemand: state.uploadDemand, DownloadDemand: state.downloadDemand,
		}
		if state.isLimited() {
			load.SessionCount = uint32(state.sessionCount)
		}
		requested.load = load
		request.Loads, link.requested = append(request.Loads, load), append(link.requested, requested)
	}
	clear(link.changed)
	return request
}

// ApplyResponse takes nil for a failed call. It reports whether the control node is the arbiter.
func (link *Link) ApplyResponse(response *ovgatev1.ShareLimitsResponse, now time.Duration) bool {
	table := link.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	previous := table.findArbiterLocked()
	link.hasLoads = response != nil && len(response.Shares) == len(link.requested)
	link.controlName, link.isReady = response.GetControlName(), link.hasLoads && response.IsReady
	link.silentCount = response.GetSilentGatewayCount()
	arbiter := table.findArbiterLocked()
	for index, requested := range link.requested {
		state := requested.state
		if !link.isReady {
			state.waiters = append(requested.waiters, state.waiters...)
			continue
		}
		share := response.Shares[index]
		table.answerWaitersLocked(state, requested.waiters, int(share.GrantedCount), link)
		if arbiter == link {
			state.otherCount = int(share.OtherSessionCount)
			hasSessions := requested.load.SessionCount+share.GrantedCount > 0
			state.account.Upload.applyShare(share.UploadShare, requested.load.UploadDemand, hasSessions, now)
			state.account.Download.applyShare(share.DownloadShare, requested.load.DownloadDemand, hasSessions, now)
		}
	}
	// A control node that has just restarted has counted grants that are not used.
	link.hasLoads = link.hasLoads && link.isReady
	if hasReturnedWaiters := !link.isReady && len(link.requested) > 0; arbiter != previous || hasReturnedWaiters {
		for _, state := range table.tenants {
			table.submitWaitersLocked(state)
		}
	}
	link.requested = nil
	return arbiter == link
}

// SampleDemands follows each interval, and makes the Links renew the shares of the tenants that have traffic.
func (table *Table) SampleDemands(interval, now time.Duration) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, state := range table.paced {
		upload, download := state.account.Upload.sampleDemand(interval), state.account.Download.sampleDemand(interval)
		if state.sessionCount == 0 {
			upload, download = state.account.Upload.getDebtDemand(now), state.account.Download.getDebtDemand(now)
		}
		if max(upload, download) > minDemand || state.hasDemand() {
			state.uploadDemand, state.downloadDemand = upload, download
			table.markChangedLocked(state, nil)
		}
	}
}
