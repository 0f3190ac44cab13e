package libvirt

import (
	"context"

	"github.com/ovgate/ovgate/internal/wait"
)

// watchDeparture asks the other nodes for the VM of ended. The result ends once they no longer have this host as its owner.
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
			}
		}
	})
	return unclaimed, stop
}
