package libvirt

import (
	"context"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// watchDeparture asks the other nodes for the VM of ended. The result ends once another host owns it and has its connections.
// While this host is the owner it tells the directory, since the guest may end and start again on a destination whose agent is down.
func (d *domain) watchDeparture(ended exit) (unclaimed context.Context, stop context.CancelFunc) {
	manager := d.manager
	// The agent's exit is no claim.
	unclaimed, stop = context.WithCancel(context.WithoutCancel(manager.ctx))
	manager.goroutines.Go(func() {
		delivery := newConnectionDelivery(&manager.unconfirmed, ended, slices.Concat(manager.Agent.GetSavedConnections(ended.vm), ended.connections))
		defer delivery.cancelRequests()
		for isFirst := true; wait.Sleep(manager.ctx, ended.getWatchInterval()) && unclaimed.Err() == nil; isFirst = false {
			known, err := manager.Agent.FindLocation(manager.ctx, ended.vm)
			if err == nil && known.GetOwner() != manager.Agent.Host().Name {
				// If both agents have run during the migration, the destination has the connections.
				wasHandedOver := isFirst && ended.connections != nil && ended.record.Destination != nil
				if !wasHandedOver && time.Since(ended.time) < deliveryTimeout && !manager.deliverConnections(delivery, known.Host) {
					continue
				}
				stop()
				d.signal.Notify()
				return
			} else if err == nil {
				departure := &ovgatev1.DomainDeparture{VmId: ended.vm[:], ReservedEpoch: ended.record.ReservedEpoch, AgeMs: time.Since(ended.time).Milliseconds()}
				// The next iteration repeats a report that fails.
				_, _ = manager.Controls.ReportDomain(manager.ctx, &ovgatev1.ReportDomainRequest{ProviderId: d.uuid.String(), ConfirmsStop: true, Departure: departure})
			}
		}
	})
	return unclaimed, stop
}

// getWatchInterval is short for as long as the VM's sessions wait.
func (ended exit) getWatchInterval() time.Duration {
	if time.Since(ended.time) < unknownExitTimeout {
		return minReportDelay
	}
	return maxReportDelay
}
