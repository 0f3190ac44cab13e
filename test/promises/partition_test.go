package promises

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// partition divides all nodes into sides that cannot reach each other. Clients and hypervisors reach every side.
type partition [][]string

func countRole(names []string, role string) (count int) {
	for _, name := range names {
		if getRole(name) == role {
			count++
		}
	}
	return count
}

// compareWithHalf is positive if side has a majority of role, and zero if it has exactly half.
func (p partition) compareWithHalf(side []string, role string) int {
	return 2*countRole(side, role) - countRole(slices.Concat(p...), role)
}

// findWinningSide returns the side that has a quorum for verdicts, or nil. It restates the rule of
// docs/guarantees.md for a fleet in which every gateway node has a live incarnation.
func (p partition) findWinningSide() []string {
	for _, side := range p {
		hasHosts, hasControls := p.compareWithHalf(side, "host") > 0, p.compareWithHalf(side, "control") > 0
		gatewayBalance := p.compareWithHalf(side, "gateway")
		if (hasHosts && (hasControls || gatewayBalance >= 0)) || (hasControls && gatewayBalance > 0) {
			return side
		}
	}
	return nil
}

func (p partition) getSide(node string) []string {
	return p[slices.IndexFunc(p, func(side []string) bool { return slices.Contains(side, node) })]
}

func (p partition) separates(first, second string) bool {
	return !slices.Contains(p.getSide(first), second)
}

func (p partition) isOnLosingSide(node string) bool {
	winners := p.findWinningSide()
	return winners != nil && !slices.Contains(winners, node)
}

// hasLosingGateway reports whether a gateway that still hears another node is on a losing side.
func (p partition) hasLosingGateway() bool {
	return slices.ContainsFunc(p, func(side []string) bool {
		return len(side) > 1 && countRole(side, "gateway") > 0 && p.isOnLosingSide(side[0])
	})
}

// hasHostsWithoutQuorum reports whether an observer has most hosts on its side, but no quorum.
func (p partition) hasHostsWithoutQuorum() bool {
	return slices.ContainsFunc(p, func(side []string) bool {
		return p.compareWithHalf(side, "host") > 0 && countRole(side, "host") < len(side) && !slices.Equal(side, p.findWinningSide())
	})
}

// listPartitionFaults returns random partitions. Each is drawn until it meets a condition, so that
// one round has every outcome of the verdict rule.
func listPartitionFaults() []fault {
	acceptAny := func(partition) bool { return true }
	hasNoWinner := func(p partition) bool { return p.findWinningSide() == nil }
	winsWithHosts := func(p partition) bool { return p.compareWithHalf(p.findWinningSide(), "host") > 0 }
	winsWithControls := func(p partition) bool { return p.compareWithHalf(p.findWinningSide(), "control") > 0 }
	// All gateways win, with at most half of the hosts.
	cutsOffHosts := func(p partition) bool {
		return countRole(p.findWinningSide(), "gateway") == countRole(slices.Concat(p...), "gateway") && !winsWithHosts(p)
	}
	lossInPartition := newPartitionFault(2, cutsOffHosts)
	lossInPartition.duration = time.Second
	lossInPartition.extend = func(r *run, random *rand.Rand, _ *faultRecord) { r.runFault(random, getFault(gatewayMachineLoss)) }
	return []fault{
		newPartitionFault(2, acceptAny),
		newPartitionFault(3, acceptAny),
		newPartitionFault(2, hasNoWinner),
		newPartitionFault(3, partition.hasHostsWithoutQuorum),
		newPartitionFault(2, func(p partition) bool { return cutsOffHosts(p) && p.hasHostsWithoutQuorum() }),
		newPartitionFault(2, func(p partition) bool { return p.hasLosingGateway() && !winsWithHosts(p) }),
		newPartitionFault(2, func(p partition) bool { return p.hasLosingGateway() && !winsWithControls(p) }),
		lossInPartition,
		getFault(hostOneWayCut),
	}
}

func newPartitionFault(sideCount int, isSuitable func(partition) bool) fault {
	return fault{
		kind: networkPartition, duration: 6 * time.Second, inject: applyPartition, finish: waitForGateways,
		prepare: func(r *run, random *rand.Rand, record *faultRecord) {
			for record.Sides == nil || !isSuitable(record.Sides) {
				record.Sides = r.drawPartition(random, sideCount)
			}
		},
	}
}

// drawPartition returns nil if a side has remained empty.
func (r *run) drawPartition(random *rand.Rand, sideCount int) partition {
	sides := make(partition, sideCount)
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

func TestWinningSide(t *testing.T) {
	all := strings.Fields("control-0 control-1 control-2 gateway-0 gateway-1 gateway-2 gateway-3 host-0 host-1 host-2 host-3")
	for names, isExpectedToWin := range map[string]bool{
		"host-0 host-1 host-2 control-0 control-1":              true,
		"host-0 host-1 host-2 gateway-0 gateway-1":              true,
		"control-0 control-1 gateway-0 gateway-1 gateway-2":     true,
		"host-0 host-1 host-2 host-3 control-0 gateway-0":       false,
		"host-0 host-1 control-0 control-1 gateway-0 gateway-1": false,
		"host-0 host-1 control-0 gateway-0 gateway-1 gateway-2": false,
	} {
		side := strings.Fields(names)
		others := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return slices.Contains(side, name) })
		if wins := slices.Equal(partition{side, others}.findWinningSide(), side); wins != isExpectedToWin {
			t.Errorf("side %v wins: %t, expected %t", side, wins, isExpectedToWin)
		}
	}
}
