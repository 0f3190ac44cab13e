package promises

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// isIsolated reports whether node is alone on its side. Such a gateway ends by itself, whether or not a side has a quorum.
func isIsolated(p harness.Partition, node string) bool { return len(p.GetSide(node)) == 1 }

func hasIsolatedGateway(p harness.Partition) bool {
	return slices.ContainsFunc(p, func(side []string) bool { return getRole(side[0]) == "gateway" && isIsolated(p, side[0]) })
}

// hasLosingGateway reports whether a gateway that still hears another node is on a losing side.
func hasLosingGateway(p harness.Partition) bool {
	return slices.ContainsFunc(p, func(side []string) bool {
		return len(side) > 1 && harness.CountRole(side, "gateway") > 0 && p.IsOnLosingSide(side[0])
	})
}

// hasHostsWithoutQuorum reports whether an observer has most hosts on its side, but no quorum.
func hasHostsWithoutQuorum(p harness.Partition) bool {
	return slices.ContainsFunc(p, func(side []string) bool {
		return p.CompareWithHalf(side, "host") > 0 && harness.CountRole(side, "host") < len(side) && !slices.Equal(side, p.FindWinningSide())
	})
}

// listPartitionFaults returns random partitions. Each is drawn until it meets a condition, so that
// one round has every outcome of the verdict rule.
func listPartitionFaults() []fault {
	acceptAny := func(harness.Partition) bool { return true }
	hasNoWinner := func(p harness.Partition) bool { return p.FindWinningSide() == nil }
	winsWithHosts := func(p harness.Partition) bool { return p.CompareWithHalf(p.FindWinningSide(), "host") > 0 }
	winsWithControls := func(p harness.Partition) bool { return p.CompareWithHalf(p.FindWinningSide(), "control") > 0 }
	// All gateways win, with at most half of the hosts.
	cutsOffHosts := func(p harness.Partition) bool {
		return harness.CountRole(p.FindWinningSide(), "gateway") == harness.CountRole(slices.Concat(p...), "gateway") && !winsWithHosts(p)
	}
	lossInPartition := newPartitionFault(2, cutsOffHosts)
	lossInPartition.duration = time.Second
	lossInPartition.extend = func(r *run, random *rand.Rand, _ *faultRecord) { r.runFault(random, getFault(gatewayMachineLoss)) }
	return []fault{
		newPartitionFault(2, acceptAny),
		newPartitionFault(3, acceptAny),
		newPartitionFault(2, hasNoWinner),
		newPartitionFault(3, hasHostsWithoutQuorum),
		newPartitionFault(3, func(p harness.Partition) bool { return hasNoWinner(p) && hasIsolatedGateway(p) }),
		newPartitionFault(2, func(p harness.Partition) bool { return cutsOffHosts(p) && hasHostsWithoutQuorum(p) }),
		newPartitionFault(2, func(p harness.Partition) bool { return hasLosingGateway(p) && !winsWithHosts(p) }),
		newPartitionFault(2, func(p harness.Partition) bool { return hasLosingGateway(p) && !winsWithControls(p) }),
		lossInPartition,
		getFault(hostOneWayCut),
	}
}

func newPartitionFault(sideCount int, isSuitable func(harness.Partition) bool) fault {
	return fault{
		kind: networkPartition, duration: 6 * time.Second, inject: applyPartition, finish: waitForAllGateways,
		prepare: func(r *run, random *rand.Rand, record *faultRecord) {
			for record.Sides == nil || !isSuitable(record.Sides) {
				record.Sides = r.drawPartition(random, sideCount)
			}
		},
	}
}

// drawPartition returns nil if a side has remained empty.
func (r *run) drawPartition(random *rand.Rand, sideCount int) harness.Partition {
	sides := make(harness.Partition, sideCount)
	for _, name := range slices.Concat(r.nodeNames["control"], r.nodeNames["gateway"], r.nodeNames["host"]) {
		index := random.IntN(sideCount)
		sides[index] = append(sides[index], name)
	}
	if slices.ContainsFunc(sides, func(side []string) bool { return len(side) == 0 }) {
		return nil
	}
	return sides
}

func applyPartition(r *run, _ *rand.Rand, record *faultRecord) func() {
	for index, side := range record.Sides[1:] {
		r.requireSim("fault", "partition", strings.Join(side, ","), strings.Join(slices.Concat(record.Sides[:index+1]...), ","))
	}
	return func() { r.requireSim("fault", "heal") }
}
