package libvirt

import (
	"context"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/wait"
)

// watchDeparture asks the other nodes for the VM of ended. The result ends once they no longer have this host as its owner.
// Until then it tells the directory, since the guest may end and start again on a destination whose agent is down.
func (d *domain) watchDeparture(ended exit) (unclaimed context.Context, stop context.CancelFunc) {
	manager := d.manager
	// The agent's exit is no claim.
	unclaimed, stop = context.WithCancel(context.WithoutCancel(manager.ctx))
	manager.goroutines.Go(func() {
		for delay := minReportDelay; wait.Sleep(manager.ctx, delay) && unclaimed.Err() == nil; delay = min(2*delay, maxReportDelay) {
			known, err := manager.Agent.FindLocation(manager.ctx, ended.vm)
			if err == nil && known.GetOwner() != manager.Agent.Host().Name {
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
