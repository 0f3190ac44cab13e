package gateway

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/locator"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	maintenanceInterval = 500 * time.Millisecond
	// minRefreshInterval limits the refreshes while many hosts start at once.
	minRefreshInterval = 20 * time.Millisecond
	// drainResetPeriod is the time before a drain's deadline over which the remaining sessions are reset.
	drainResetPeriod = 10 * time.Second
	// maxDeadlineContactAge postpones the resets of a gateway that may have missed an undrain.
	maxDeadlineContactAge = 3 * time.Second
)

// runMaintenance does the periodic work that may wait for the loops, until ctx ends.
func (inc *incarnation) runMaintenance(ctx context.Context) {
	var deadline drainDeadline
	var firstChecks firstHostChecks
	for ticks := time.Tick(maintenanceInterval); ; time.Sleep(minRefreshInterval) {
		select {
		case <-ctx.Done():
			return
		case <-inc.peers.changed:
		case <-ticks:
			inc.gate.expireTickets(inc.getTime())
			inc.countStalledSessions()
			inc.updateCongestionRate()
			drain := inc.gate.getStatus().drain
			if drain.GetDraining() && drain.DeadlineUnixMs != 0 && inc.subscription.GetContactAge() <= maxDeadlineContactAge {
				inc.resetFraction(deadline.getResetFraction(drain.DeadlineUnixMs, time.UnixMilli(drain.DeadlineUnixMs).Sub(inc.subscription.GetControlTime())))
			}
		}
		inc.refreshHeardHosts()
		inc.refreshWitnesses()
		inc.updateReadiness(&firstChecks)
	}
}

func (inc *incarnation) countStalledSessions() {
	var watched []model.VMID
	inc.locations.updateTable(func(table *locator.Table, _ time.Duration) { watched = table.ListWatched() })
	count := 0
	for _, eventLoop := range inc.loops {
		count += eventLoop.CountStalledSessions(watched)
	}
	inc.stalledCount.Store(uint32(count))
}

// drainDeadline spreads the resets of a drain, so that the clients do not all reconnect at once.
type drainDeadline struct {
	unixMs int64
	period time.Duration
}

// getResetFraction returns the share of the remaining sessions to reset in this maintenance interval.
// The resets take the last half of a short deadline, and the last drainResetPeriod of a long one.
func (deadline *drainDeadline) getResetFraction(unixMs int64, remaining time.Duration) float64 {
	if unixMs != deadline.unixMs {
		*deadline = drainDeadline{unixMs: unixMs, period: min(drainResetPeriod, remaining/2)}
	}
	switch {
	case remaining <= maintenanceInterval:
		return 1
	case remaining > deadline.period:
		return 0
	}
	return float64(maintenanceInterval) / float64(remaining)
}

func (inc *incarnation) resetFraction(fraction float64) {
	if fraction == 0 {
		return
	}
	for _, eventLoop := range inc.loops {
		eventLoop.ResetSessions(func(*loop.Request) bool { return rand.Float64() < fraction }, "the gateway's drain has reached its deadline", true)
	}
}
