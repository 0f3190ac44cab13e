package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// hostReportDelay covers a host's longest wait before it subscribes again, and its reports after the snapshot.
const hostReportDelay = 4 * time.Second

// storeListing describes a listing of the store by the mirror.
type storeListing struct {
	listedAt time.Time
	// mayLackWrites is set for a restored store, and for one whose disk no other member has checked, until every host has reported.
	mayLackWrites atomic.Bool
	// hasVerdicts is set once adoptDeadGateways is complete.
	hasVerdicts atomic.Bool
	// subscribers is the set of the names of the nodes that have had the feed since.
	subscribers sync.Map

	mutex sync.Mutex
	// lateHosts is nil for hostReportDelay. It then has the hosts without any contact in that time, each with the time of its first, or zero.
	lateHosts map[string]time.Time
}

func (n *node) recordListing() {
	listing := &storeListing{listedAt: time.Now()}
	n.mirror.Read(func(state *directory.State) {
		isNew := len(state.Controls) == 0
		listing.mayLackWrites.Store(state.AwaitsHostReports() || (len(n.storeConfig.Members) < 2 && !isNew))
	})
	n.lastListing.Store(listing)
}

// updateLateHosts returns the sorted names of the hosts that are late with their reports at now. hasContact has every registered host.
func (listing *storeListing) updateLateHosts(hasContact map[string]bool, now time.Time) []string {
	listing.mutex.Lock()
	defer listing.mutex.Unlock()
	if listing.lateHosts == nil {
		listing.lateHosts = map[string]time.Time{}
		for name, isInContact := range hasContact {
			if !isInContact {
				listing.lateHosts[name] = time.Time{}
			}
		}
	}
	for name, contactAt := range listing.lateHosts {
		switch isInContact, isRegistered := hasContact[name]; {
		case !isRegistered, !contactAt.IsZero() && now.Sub(contactAt) >= hostReportDelay:
			delete(listing.lateHosts, name)
		case isInContact && contactAt.IsZero():
			listing.lateHosts[name] = now
		}
	}
	listing.mayLackWrites.Store(len(listing.lateHosts) > 0)
	return slices.Sorted(maps.Keys(listing.lateHosts))
}

// listUnreportedHosts returns the hosts that may run VMs which the store lacks. It knows none before hostReportDelay has passed.
func (n *node) listUnreportedHosts() []string {
	listing := n.lastListing.Load()
	age := time.Since(listing.listedAt)
	if !listing.mayLackWrites.Load() || age < hostReportDelay {
		return nil
	}
	var names []string
	n.mirror.Read(func(state *directory.State) { names = slices.Collect(maps.Keys(state.Hosts)) })
	hasContact := map[string]bool{}
	for _, name := range names {
		_, hasSubscribed := listing.subscribers.Load(name)
		// A host that is only heard may report to another control node.
		host := n.mesh.GetHost(name)
		hasContact[name] = hasSubscribed || (host != nil && n.mesh.IsHeardWithin(host, age))
	}
	return listing.updateLateHosts(hasContact, time.Now())
}

// waitForHostReports returns listUnreportedHosts once the hosts have had the time to report, or ctx has ended.
func (n *node) waitForHostReports(ctx context.Context) []string {
	if listing := n.lastListing.Load(); listing.mayLackWrites.Load() {
		wait.Sleep(ctx, hostReportDelay-time.Since(listing.listedAt))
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
