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
	var origins addressOrigins
	for ticks := time.Tick(maintenanceInterval); ; time.Sleep(minRefreshInterval) {
		select {
		case <-ctx.Done():
			return
		case <-inc.peers.changed:
		case <-ticks:
			inc.gate.expireTickets(inc.getTime())
			inc.countStalledSessions()
			inc.updateCongestionRate()
			inc.expireQuotas()
			// The contact is read first, because it confirms only the records that preceded it.
			if inc.subscription.GetContactAge() <= maxDeadlineContactAge {
				inc.enforceDeadline(&deadline)
			}
		}
		inc.refreshHeardHosts()
		inc.refreshWitnesses()
		origins = inc.reportAddressConflicts(origins)
		inc.updateReadiness(&firstChecks)
	}
}

func (inc *incarnation) countStalledSessions() {
	var watched []model.VMID
	inc.locations.updateTable(func(table *locator.Table, _ time.Duration) { watched = table.ListWatched() })
	count, abnormalCount := 0, 0
	for _, eventLoop := range inc.loops {
		stalled, abnormal := eventLoop.CountStalledSessions(watched)
		count, abnormalCount = count+stalled, abnormalCount+abnormal
	}
	inc.stalledCount.Store(uint32(count))
	inc.abnormalCount.Store(uint32(abnormalCount))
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

func (inc *incarnation) enforceDeadline(deadline *drainDeadline) {
	unixMs := inc.gate.getDeadlineUnixMs()
	if unixMs == 0 {
		return
	}
	fraction := deadline.getResetFraction(unixMs, time.UnixMilli(unixMs).Sub(inc.subscription.GetControlTime()))
	if fraction == 0 {
		return
	}
	// A session that may still move has until the deadline itself.
	transfers := inc.describeTransfers()
	sparesTransferable := fraction < 1 && transfers.Evacuating && transfers.Blocker == ""
	isDue := func(request *loop.Request) bool {
		// An undrain can be confirmed while this waits for the loop.
		return (!sparesTransferable || !request.IsTransferable()) && rand.Float64() < fraction && inc.gate.getDeadlineUnixMs() == unixMs
	}
	for _, eventLoop := range inc.loops {
		eventLoop.ResetSessions(isDue, "the gateway's drain has reached its deadline", true)
	}
}
