package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// registrationDelay covers a host's longest wait before it subscribes again. It registers after each snapshot.
	registrationDelay = 3 * time.Second
	// reportDelay covers the reports that follow a registration on the same connection. It applies only where 19bcf43 prevents a confirmation.
	reportDelay = time.Second
	// remoteReportDelay replaces both for a host that is only heard, if countsHeardHosts. It may report to another control
	// node, or have yet to notice that its connections are dead.
	remoteReportDelay = 25 * time.Second
)

// storeListing describes a listing of the store by the mirror.
type storeListing struct {
	listedAt time.Time
	// reportsSinceUnixUs is the lowest StoredNode.ReportedUnixUs that counts as a host's report.
	reportsSinceUnixUs int64
	// mayLackWrites is set for a restored store, and for one whose disk no other member has checked, until every host has reported.
	mayLackWrites atomic.Bool
	// hasVerdicts is set once adoptDeadGateways is complete.
	hasVerdicts atomic.Bool

	mutex sync.Mutex
	// reportTimes has each host that has yet to report, with the time by which it will have, or zero without any contact.
	reportTimes map[string]time.Time
}

// isStoreUnchecked reports whether no other member can have compared the store's disk with its own. A new store has nothing to lose.
func (n *node) isStoreUnchecked(state *directory.State) bool {
	return len(n.storeConfig.Members) < 2 && len(state.Controls) > 0
}

func (n *node) recordListing() {
	listing := &storeListing{listedAt: time.Now(), reportTimes: map[string]time.Time{}}
	n.mirror.Read(func(state *directory.State) {
		listing.reportsSinceUnixUs = state.GetHistoryMark().GetReportsSinceUnixUs()
		if state.AwaitsHostReports() || n.isStoreUnchecked(state) {
			listing.mayLackWrites.Store(true)
			for name := range state.Hosts {
				listing.reportTimes[name] = time.Time{}
			}
		}
	})
	n.lastListing.Store(listing)
}

// recordContact notes that the named node will have reported by reportedAt. It keeps an earlier time.
func (listing *storeListing) recordContact(name string, reportedAt time.Time) {
	listing.mutex.Lock()
	defer listing.mutex.Unlock()
	if previous, isAwaited := listing.reportTimes[name]; isAwaited && (previous.IsZero() || reportedAt.Before(previous)) {
		listing.reportTimes[name] = reportedAt
	}
}

// removeReportedHosts returns the sorted names of the hosts that are registered and have not reported at now.
// A host confirms its reports. Only if it or one of controls cannot take part in that does the time of a contact count.
func (listing *storeListing) removeReportedHosts(registered, controls map[string]*ovgatev1.StoredNode, now time.Time) []string {
	canConfirm := true
	for _, control := range controls {
		canConfirm = canConfirm && control.Registration.GetKnowsHistory()
	}
	listing.mutex.Lock()
	defer listing.mutex.Unlock()
	maps.DeleteFunc(listing.reportTimes, func(name string, reportedAt time.Time) bool {
		host := registered[name]
		if host == nil {
			return true
		}
		if host.ReportedUnixUs >= listing.reportsSinceUnixUs {
			if host.Registration.GetKnowsHistory() {
				return true
			}
			if reportedAt.IsZero() { // It has registered at another control node.
				listing.reportTimes[name] = now.Add(reportDelay)
			}
		}
		needsConfirmation := canConfirm && host.Registration.GetKnowsHistory()
		return !needsConfirmation && !reportedAt.IsZero() && !now.Before(reportedAt)
	})
	// The delay is for the hosts that the store lacks.
	if len(listing.reportTimes) == 0 && now.Sub(listing.listedAt) >= registrationDelay+reportDelay {
		listing.mayLackWrites.Store(false)
	}
	return slices.Sorted(maps.Keys(listing.reportTimes))
}

// countsHeardHosts is false after a known rollback: a host that is heard may reach no control node, and each one that does registers again.
func countsHeardHosts(state *directory.State) bool {
	return len(state.Controls) > 1 && !state.AwaitsHostReports()
}

// listUnreportedHosts returns the hosts that may run VMs which the store lacks.
func (n *node) listUnreportedHosts() (names []string) {
	listing, now := n.lastListing.Load(), time.Now()
	var isHeardEnough bool
	n.mirror.Read(func(state *directory.State) {
		names, isHeardEnough = listing.removeReportedHosts(state.Hosts, state.Controls, now), countsHeardHosts(state)
	})
	for _, name := range names {
		if host := n.mesh.GetHost(name); isHeardEnough && host != nil && n.mesh.IsHeardWithin(host, now.Sub(listing.listedAt)) {
			listing.recordContact(name, now.Add(remoteReportDelay))
		}
	}
	return names
}

// waitForHostReports returns listUnreportedHosts once the hosts have had the time to report, or ctx has ended.
func (n *node) waitForHostReports(ctx context.Context) []string {
	if listing := n.lastListing.Load(); listing.mayLackWrites.Load() {
		wait.Sleep(ctx, registrationDelay+reportDelay-time.Since(listing.listedAt))
	}
	return n.listUnreportedHosts()
}

// storeHostReports records that every host has reported since a restore, so that no later start waits for that again.
func (n *node) storeHostReports(ctx context.Context) error {
	var isAwaited bool
	n.listUnreportedHosts()
	n.mirror.Read(func(state *directory.State) { isAwaited = state.AwaitsHostReports() })
	if !isAwaited || n.lastListing.Load().mayLackWrites.Load() {
		return nil
	}
	return n.mirror.Catalog.Write(ctx, func(transaction *directory.Transaction) error {
		transaction.RecordHostReports()
		return nil
	})
}
