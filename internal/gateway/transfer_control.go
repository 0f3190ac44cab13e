package gateway

import (
	"net/netip"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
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

func (inc *incarnation) setTransferTarget(transferTarget) {}

func (inc *incarnation) getTransferStatus() transferStatus { return transferStatus{} }

func (inc *incarnation) listForeignAddresses() []netip.Addr { return nil }
