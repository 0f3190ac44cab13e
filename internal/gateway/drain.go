package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// quotaTimeout ends a rebalancing in which no transfer has succeeded for this long.
	quotaTimeout = 5 * time.Second
	// zoneTimeout is the time without a transfer after which a rebalancing also takes sessions out of their VM's zone.
	zoneTimeout = time.Second
)

// transferOrder is what the operator has asked for: a drain that moves every session, or the quotas of
// a rebalancing. A drain of any kind ends a rebalancing, since a plain one moves nothing.
type transferOrder struct {
	mutex        sync.Mutex
	isEvacuating bool
	// remainingQuota is zero unless a rebalancing runs. It has had its value since progressAt.
	remainingQuota int
	progressAt     time.Duration
	// mayLeaveZone is read by the loops.
	mayLeaveZone atomic.Bool
}

// applyDrain orders the transfers before the gate drains, which would otherwise end the sessions of sleeping clients.
func (inc *incarnation) applyDrain(drain *ovgatev1.Drain) {
	order := &inc.order
	order.mutex.Lock()
	defer order.mutex.Unlock()
	isEvacuating := drain.Draining && drain.Transfer
	if !feed.IsOlderDrain(drain, inc.gate.getStatus().drain) && (isEvacuating != order.isEvacuating || (drain.Draining && order.remainingQuota > 0)) {
		order.isEvacuating, order.remainingQuota = isEvacuating, 0
		inc.setTransferTarget(transferTarget{isActive: isEvacuating})
	}
	inc.gate.applyDrain(drain)
}

// expireQuotas ends a rebalancing whose quotas are used up or make no progress.
func (inc *incarnation) expireQuotas() {
	order := &inc.order
	order.mutex.Lock()
	defer order.mutex.Unlock()
	if order.remainingQuota == 0 {
		return
	}
	now := inc.getTime()
	if remaining := inc.getTransferStatus().remainingQuota; remaining != order.remainingQuota {
		order.remainingQuota, order.progressAt = remaining, now
	}
	if now-order.progressAt >= zoneTimeout {
		order.mayLeaveZone.Store(true)
	}
	if order.remainingQuota == 0 || now-order.progressAt >= quotaTimeout {
		order.remainingQuota = 0
		inc.setTransferTarget(transferTarget{})
	}
}

// startRebalancing replaces the quotas, unless the gateway is draining.
func (inc *incarnation) startRebalancing(quotas map[uint64]uint32) error {
	order := &inc.order
	order.mutex.Lock()
	defer order.mutex.Unlock()
	if inc.gate.getStatus().isDraining() {
		return errDraining
	}
	target := transferTarget{quotas: make(map[model.IncarnationID]int, len(quotas))}
	order.remainingQuota, order.progressAt = 0, inc.getTime()
	zone, hasRemoteSuccessor := inc.registration.GetZone(), false
	for successor, count := range quotas {
		hasRemoteSuccessor = hasRemoteSuccessor || inc.mesh.GetPeer(model.IncarnationID(successor)).GetZone() != zone
		target.quotas[model.IncarnationID(successor)] = int(count)
		order.remainingQuota += int(count)
	}
	// The sessions whose VM is in another zone lose nothing, and go first.
	order.mayLeaveZone.Store(zone == "" || !hasRemoteSuccessor)
	target.selectsHost = func(name string) bool { return order.mayLeaveZone.Load() || inc.mesh.GetHost(name).GetZone() != zone }
	target.isActive = order.remainingQuota > 0
	inc.setTransferTarget(target)
	return nil
}

func (inc *incarnation) describeTransfers() *ovgatev1.TransferStatus {
	inc.order.mutex.Lock()
	defer inc.order.mutex.Unlock()
	status := inc.getTransferStatus()
	return &ovgatev1.TransferStatus{
		PublishedCount:      uint32(status.publishedCount),
		OldClientCount:      uint32(status.oldClientCount),
		UnacknowledgedCount: uint32(status.unacknowledgedCount),
		PendingCount:        uint32(min(status.remainingQuota, inc.order.remainingQuota)),
		Blocker:             status.blocker,
		Evacuating:          inc.order.isEvacuating || inc.gate.getStatus().isTerminating,
		ArrivalCount:        status.arrivalCount,
	}
}
