package harness

import (
	"slices"
	"strings"
)

// Partition divides all nodes into sides that cannot reach each other. Clients and hypervisors reach every side.
type Partition [][]string

// CountRole returns the number of nodes of role in names.
func CountRole(names []string, role string) (count int) {
	for _, name := range names {
		if strings.HasPrefix(name, role) {
			count++
		}
	}
	return count
}

// CompareWithHalf is positive if side has a majority of role, and zero if it has exactly half.
func (p Partition) CompareWithHalf(side []string, role string) int {
	return 2*CountRole(side, role) - CountRole(slices.Concat(p...), role)
}

// FindWinningSide returns the side that has a quorum for verdicts, or nil. It restates the rule of
// docs/guarantees.md for a fleet in which every gateway node has a live incarnation.
func (p Partition) FindWinningSide() []string {
	for _, side := range p {
		hasHosts, hasControls := p.CompareWithHalf(side, "host") > 0, p.CompareWithHalf(side, "control") > 0
		gatewayBalance := p.CompareWithHalf(side, "gateway")
		if (hasHosts && (hasControls || gatewayBalance >= 0)) || (hasControls && gatewayBalance > 0) {
			return side
		}
	}
	return nil
}

// GetSide returns the side of node.
func (p Partition) GetSide(node string) []string {
	return p[slices.IndexFunc(p, func(side []string) bool { return slices.Contains(side, node) })]
}

// Separates reports whether two nodes are on different sides.
func (p Partition) Separates(first, second string) bool {
	return !slices.Contains(p.GetSide(first), second)
}

// IsOnLosingSide reports whether another side than that of node has a quorum.
func (p Partition) IsOnLosingSide(node string) bool {
	winners := p.FindWinningSide()
	return winners != nil && !slices.Contains(winners, node)
}
