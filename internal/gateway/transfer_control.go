package gateway

import (
	"context"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	// A gateway starts transferBatchSize transfers in each transferInterval, which leaves the successors and the clients time for the open sessions.
	transferBatchSize = 32
	transferInterval  = 10 * time.Millisecond
)

// The reasons for a transferPlan.
const (
	planOperator    = "operator"
	planSignal      = "signal"
	planReplacement = "replacement"
	planDegraded    = "degraded"
)

// The values of transferStatus.blocker.
const (
	blockerNoSuccessor = wire.BlockerNoSuccessor
	blockerOldHost     = wire.BlockerOldHost
	blockerOldControl  = wire.BlockerOldControl
)

// transferTarget states which sessions the operator has asked the gateway to transfer.
type transferTarget struct {
	isActive bool
	// quotas is the number of sessions to move to each successor. If it is nil, every session moves to any.
	quotas map[model.IncarnationID]int
	// selectsHost is transferPlan.selectsHost.
	selectsHost func(name string) bool
}

// transferStatus holds the counters of a gateway's transfers.
type transferStatus struct {
	// publishedCount and oldClientCount are the sessions that can never move.
	publishedCount, oldClientCount int
	// unacknowledgedCount is the number of commits that their successors have not acknowledged.
	unacknowledgedCount int
	// remainingQuota is the sum of the unused quotas. It includes the transfers in progress.
	remainingQuota int
	// arrivalCount rises after a session from another gateway has become visible to listings, and before its sender learns of that.
	arrivalCount uint64
	// blocker is empty, or the reason for which no session can move now.
	blocker string
}

func (inc *incarnation) setTransferTarget(target transferTarget) {
	if target.isActive {
		inc.planner.setPlan(planOperator, transferPlan{quotas: target.quotas, selectsHost: target.selectsHost}, inc.getTime())
	} else {
		inc.planner.clearPlan(planOperator)
	}
}

func (inc *incarnation) getTransferStatus() transferStatus {
	counts := &inc.counts
	status := transferStatus{
		publishedCount: int(counts.Published.Load()), oldClientCount: int(counts.OldClient.Load()),
		unacknowledgedCount: int(counts.Unacknowledged.Load()), arrivalCount: counts.Arrivals.Load(),
	}
	var lacksSuccessor bool
	status.remainingQuota, lacksSuccessor = inc.planner.getProgress(inc.getTime())
	if inc.planner.hasPlan() {
		status.blocker = inc.findOldNodes()
	}
	if status.blocker == "" && lacksSuccessor {
		if status.blocker = blockerNoSuccessor; inc.planner.wasClientUnready.Load() {
			status.blocker = wire.BlockerUnreadyClient
		}
	}
	return status
}

// GetUnavailableTime implements loop.Fleet.
func (inc *incarnation) GetUnavailableTime(vm model.VMID) time.Duration {
	inc.locations.mutex.Lock()
	defer inc.locations.mutex.Unlock()
	return inc.locations.table.GetUnavailableTime(vm, inc.getTime())
}

// findOldNodes returns the blocker if a node would lose a transferred session. Its VM may migrate to any host.
func (inc *incarnation) findOldNodes() string {
	switch {
	case slices.ContainsFunc(inc.mesh.ListPeers(ovgatev1.Role_ROLE_HOST), func(host *mesh.Peer) bool { return !host.Registration.FencesSessions }):
		return blockerOldHost
	case !inc.mesh.DoControlsRetainAddresses():
		return blockerOldControl
	}
	return ""
}

// runTransfers starts the transfers that the plans ask for, until ctx ends.
func (inc *incarnation) runTransfers(ctx context.Context) {
	var queriedAt time.Time
	// firstQueryAt is the start of the present series of queries.
	var firstQueryAt time.Duration
	for {
		var next <-chan time.Time
		if inc.planner.hasPlan() {
			interval := capacityInterval
			// The plan of a degraded gateway can outlast its sessions by days.
			if inc.gate.getStatus().sessionCount > 0 && inc.findOldNodes() == "" {
				if time.Since(queriedAt) >= capacityLifetime {
					firstQueryAt = inc.getTime()
				}
				if time.Since(queriedAt) >= capacityInterval {
					queriedAt = time.Now()
					inc.queryCapacities()
				}
				if inc.awaitsCapacities(firstQueryAt) || inc.startTransfers() {
					interval = transferInterval
				}
			}
			next = time.After(interval)
		}
		select {
		case <-ctx.Done():
			return
		case <-inc.planner.changed:
		case <-next:
		}
	}
}

// awaitsCapacities keeps the first answers from drawing sessions out of their zone, for up to capacityInterval.
func (inc *incarnation) awaitsCapacities(firstQueryAt time.Duration) bool {
	return inc.getTime()-firstQueryAt < capacityInterval && slices.ContainsFunc(inc.mesh.ListAdopters(), func(gateway model.IncarnationID) bool {
		return inc.mesh.GetPeer(gateway).GetZone() != "" && !inc.planner.hasAnsweredSince(gateway, firstQueryAt)
	})
}

func (inc *incarnation) queryCapacities() {
	for _, gateway := range inc.mesh.ListAdopters() {
		inc.queryCapacity(gateway)
	}
}

func (inc *incarnation) queryCapacity(gateway model.IncarnationID) {
	inc.SendToGateway(gateway, &ovgatev1.TransferMessage{Body: &ovgatev1.TransferMessage_CapacityQuery{CapacityQuery: &ovgatev1.TransferCapacityQuery{}}})
}

// startTransfers reports whether more may be possible soon. Otherwise each call visits every session that stays.
func (inc *incarnation) startTransfers() (hasMore bool) {
	inc.planner.removeCandidates(inc.HasVerdict)
	for _, eventLoop := range inc.loops {
		remainingCount := (transferBatchSize + len(inc.loops) - 1) / len(inc.loops)
		eventLoop.StartTransfers(func(host string) (model.IncarnationID, bool) {
			successor, isLast := inc.planner.selectSuccessor(sessionHost{host, inc.mesh.GetHost(host).GetZone()}, inc.gate.getStatus().sessionCount, inc.getTime())
			if successor != 0 {
				inc.mesh.CountTransfer()
				remainingCount--
			}
			isLast = isLast || remainingCount == 0
			hasMore = hasMore || isLast
			return successor, isLast
		})
	}
	return hasMore
}
