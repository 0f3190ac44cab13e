package admin

import (
	"cmp"
	"slices"

	"github.com/ovgate/ovgate/internal/model"
)

// gatewayLoad is one incarnation in the plan of a rebalancing. Its share is sessionCount divided by capacity.
type gatewayLoad struct {
	incarnation                          model.IncarnationID
	name                                 string
	capacity, sessionCount, movableCount int
	canAdopt                             bool
	// obstacle says why the other sessions cannot move.
	obstacle string
}

func compareShares(a, b *gatewayLoad) int {
	return cmp.Or(cmp.Compare(a.sessionCount*b.capacity, b.sessionCount*a.capacity), cmp.Compare(b.capacity, a.capacity), cmp.Compare(a.incarnation, b.incarnation))
}

// needsTransfer reports whether the share of successor is more than a tenth below that of source, and stays
// below it with one more session.
func needsTransfer(source, successor *gatewayLoad) bool {
	return 10*successor.sessionCount*source.capacity < 9*source.sessionCount*successor.capacity &&
		(successor.sessionCount+1)*source.capacity < source.sessionCount*successor.capacity
}

// planRebalancing returns the number of sessions to move, by source and successor, and applies them to loads. Each
// step lowers the highest share and raises the lowest, so no shorter plan brings the two as close together.
func planRebalancing(loads []*gatewayLoad) map[model.IncarnationID]map[uint64]uint32 {
	quotas, hasAdopted := map[model.IncarnationID]map[uint64]uint32{}, map[*gatewayLoad]bool{}
	for {
		var source, successor *gatewayLoad
		for _, load := range loads {
			if load.movableCount > 0 && !hasAdopted[load] && (source == nil || compareShares(load, source) > 0) {
				source = load
			}
			if load.canAdopt && quotas[load.incarnation] == nil && (successor == nil || compareShares(load, successor) < 0) {
				successor = load
			}
		}
		if source == nil || successor == nil || !needsTransfer(source, successor) {
			return quotas
		}
		if quotas[source.incarnation] == nil {
			quotas[source.incarnation] = map[uint64]uint32{}
		}
		quotas[source.incarnation][uint64(successor.incarnation)]++
		source.sessionCount--
		source.movableCount--
		successor.sessionCount++
		hasAdopted[successor] = true
	}
}

// findOverfullGateways returns the gateways that would give up more sessions if any could move.
func findOverfullGateways(loads []*gatewayLoad) (overfull []*gatewayLoad) {
	for _, load := range loads {
		if load.movableCount <= 0 && slices.ContainsFunc(loads, func(other *gatewayLoad) bool { return other.canAdopt && needsTransfer(load, other) }) {
			overfull = append(overfull, load)
		}
	}
	return overfull
}
