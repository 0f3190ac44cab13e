package gateway

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/gateway/locator"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// lookupQueueSize bounds one batch of directory lookups. The locator repeats a dropped request.
	lookupQueueSize = 1024
	// feedSampleInterval is the time by which a gap in the feed may be older than feed.Subscription.Lag.
	feedSampleInterval = 500 * time.Millisecond
)

type probe struct {
	endpoint netip.AddrPort
	vm       model.VMID
}

// locations gives the locator.Table its lock and its I/O. It implements locator.Effects.
type locations struct {
	incarnation *incarnation
	lookups     chan model.VMID
	hasSnapshot atomic.Bool

	mutex  sync.Mutex
	table  *locator.Table
	probes []probe // sent when the mutex is released
}

func newLocations(inc *incarnation) *locations {
	l := &locations{incarnation: inc, lookups: make(chan model.VMID, lookupQueueSize)}
	l.table = locator.NewTable(l, inc.config.HostTimeout)
	return l
}

// updateTable runs change on the table, and then sends the probes that it caused.
func (l *locations) updateTable(change func(table *locator.Table, now time.Duration)) {
	l.mutex.Lock()
	change(l.table, l.incarnation.getTime())
	probes := l.probes
	l.probes = nil
	l.mutex.Unlock()
	for _, pending := range probes {
		l.incarnation.ProbeEndpoint(pending.endpoint, pending.vm)
	}
}

func (l *locations) Notify(users locator.UserSet, kind locator.EventKind, location model.Location) {
	for index, loop := range l.incarnation.loops {
		if users&(1<<index) != 0 {
			loop.NotifyRoute(kind, location)
		}
	}
}

func (l *locations) Probe(host model.Host, vm model.VMID) {
	l.probes = append(l.probes, probe{host.Endpoint, vm})
}

func (l *locations) Lookup(vm model.VMID) {
	select {
	case l.lookups <- vm:
	default:
	}
}

func (l *locations) runTimers() { l.updateTable((*locator.Table).Tick) }

// applyLocation merges a location from a ticket or the feed, and returns the newest known one.
func (l *locations) applyLocation(location model.Location) (newest model.Location) {
	l.updateTable(func(table *locator.Table, now time.Duration) { newest = table.Apply(location, now) })
	return newest
}

// undoDeletion is feed.Handler.Existence.
func (l *locations) undoDeletion(location model.Location, since time.Time) {
	l.updateTable(func(table *locator.Table, now time.Duration) {
		table.UndoDeletion(location, now-time.Since(since), now)
	})
}

func (inc *incarnation) handlePeerMessage(sender *mesh.Peer, message *ovgatev1.MeshMessage) {
	if sender.Role == ovgatev1.Role_ROLE_GATEWAY && inc.public != nil {
		inc.public.HandleMessage(sender, message)
	}
	if sender.Role != ovgatev1.Role_ROLE_HOST {
		return
	}
	switch body := message.Body.(type) {
	case *ovgatev1.MeshMessage_LocationUpdate:
		inc.handleLocationUpdate(sender, body.LocationUpdate)
	case *ovgatev1.MeshMessage_LocationProbe:
		inc.answerLocationProbe(sender, body.LocationProbe)
	case *ovgatev1.MeshMessage_FallbackGrant:
		inc.keepFallbackGrant(sender, body.FallbackGrant)
	case *ovgatev1.MeshMessage_GrantRequest:
		inc.answerGrantRequest(sender, body.GrantRequest)
	case *ovgatev1.MeshMessage_ClaimResults:
		inc.handleClaimResults(sender, body.ClaimResults)
	case *ovgatev1.MeshMessage_FailoverAnswer:
		inc.recoveries.exchanges.handleAnswer(sender, body.FailoverAnswer)
	case *ovgatev1.MeshMessage_HolderQuery:
		inc.answerHolderQuery(sender, body.HolderQuery)
	case *ovgatev1.MeshMessage_UnknownVm:
		if vm, err := model.DecodeVMID(body.UnknownVm.VmId); err == nil {
			inc.locations.updateTable(func(table *locator.Table, now time.Duration) { table.ReportUnknown(sender.Name, vm, now) })
		}
	}
}

// getFeedLag is mesh.Config.GetFeedLag.
func (inc *incarnation) getFeedLag() (lag time.Duration, hasSnapshot bool) {
	return inc.subscription.Lag() + feedSampleInterval, inc.locations.hasSnapshot.Load()
}

// runLookups asks the directory about the VMs that the locator names, in batches, until ctx ends.
func (inc *incarnation) runLookups(ctx context.Context) {
	for lookups := inc.locations.lookups; ; {
		select {
		case <-ctx.Done():
			return
		case first := <-lookups:
			batch := []model.VMID{first}
			for range len(lookups) {
				batch = append(batch, <-lookups)
			}
			if err := inc.subscription.RefreshLocations(ctx, batch); err != nil {
				slog.Debug("directory lookup failed", "vm_count", len(batch), "error", err)
			}
		}
	}
}

// AcquireRoute implements loop.Gateway.
func (inc *incarnation) AcquireRoute(user locator.UserSet, location model.Location) (newest model.Location) {
	inc.locations.updateTable(func(table *locator.Table, now time.Duration) { newest = table.Acquire(user, location, now) })
	return newest
}

// ReleaseRoute implements loop.Gateway.
func (inc *incarnation) ReleaseRoute(user locator.UserSet, vm model.VMID) {
	inc.locations.updateTable(func(table *locator.Table, _ time.Duration) { table.Release(user, vm) })
}

// ReportTimeout implements loop.Gateway.
func (inc *incarnation) ReportTimeout(vm model.VMID) {
	inc.locations.updateTable(func(table *locator.Table, now time.Duration) { table.ReportTimeout(vm, now) })
}

// IsUnknownToHost implements loop.Gateway.
func (inc *incarnation) IsUnknownToHost(vm model.VMID) (isUnknown bool) {
	inc.locations.updateTable(func(table *locator.Table, _ time.Duration) { isUnknown = table.IsUnknownToHost(vm) })
	return isUnknown
}

// ProbeEndpoint implements loop.Gateway.
func (inc *incarnation) ProbeEndpoint(endpoint netip.AddrPort, vm model.VMID) {
	inc.mesh.SendTo(endpoint, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_LocationProbe{LocationProbe: &ovgatev1.LocationProbe{VmId: vm[:]}}})
}
