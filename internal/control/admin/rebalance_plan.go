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
	// change is the part of sessionCount that the plan has added and no quota covers yet.
	change int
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

// evenOutLoads changes the session counts of loads. Each step lowers the highest share and raises the
// lowest, so no fewer steps bring the two as close together.
func evenOutLoads(loads []*gatewayLoad) {
	for {
		var source, successor *gatewayLoad
		for _, load := range loads {
			if load.movableCount > 0 && (source == nil || compareShares(load, source) > 0) {
				source = load
			}
			if load.canAdopt && (successor == nil || compareShares(load, successor) < 0) {
				successor = load
			}
		}
		if source == nil || successor == nil || !needsTransfer(source, successor) {
			return
		}
		source.addSessions(-1)
		successor.addSessions(1)
	}
}

func (load *gatewayLoad) addSessions(count int) {
	load.sessionCount += count
	load.movableCount += count
	load.change += count
}

// planRebalancing evens out loads, and returns the number of sessions to move for that, by source and successor.
func planRebalancing(loads []*gatewayLoad) map[model.IncarnationID]map[uint64]uint32 {
	evenOutLoads(loads)
	quotas := map[model.IncarnationID]map[uint64]uint32{}
	for _, source := range loads {
		for _, successor := range loads {
			count := min(-source.change, successor.change)
			if count <= 0 {
				continue
			}
			if quotas[source.incarnation] == nil {
				quotas[source.incarnation] = map[uint64]uint32{}
			}
			quotas[source.incarnation][uint64(successor.incarnation)] = uint32(count)
			source.change += count
			successor.change -= count
		}
	}
	return quotas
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
