package liveness

import (
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// Two quorums overlap only within one set of nodes. A gateway that is cut off does not learn of the
// hosts and gateway nodes that join afterwards, so a verdict on it needs a quorum both with and
// without them. See journal/bugs/both-sides-issue-verdicts.md.

// memberKey names a node, whatever its incarnation.
type memberKey struct {
	role ovgatev1.Role
	name string
}

func (node *Node) getMemberKey() memberKey { return memberKey{node.Role, node.Name} }

// membershipChanges holds the first change of each node since a gateway was last heard: true if it
// joined, and false if it left.
type membershipChanges map[memberKey]bool

func (gateway *peer) recordMembershipChange(node *Node, hasJoined bool) {
	if _, isRecorded := gateway.changes[node.getMemberKey()]; isRecorded || gateway.Role != ovgatev1.Role_ROLE_GATEWAY {
		return
	}
	if gateway.changes == nil {
		gateway.changes = membershipChanges{}
	}
	gateway.changes[node.getMemberKey()] = hasJoined
}

// hasPeerOnNode reports whether a peer is an incarnation of node.
func (monitor *Monitor) hasPeerOnNode(node *Node) bool {
	return slices.ContainsFunc(*monitor.getList(node.Role), func(other *peer) bool { return other.getMemberKey() == node.getMemberKey() })
}

// updateMembership precedes the addition of an incarnation, or follows its removal.
func (monitor *Monitor) updateMembership(node *Node, isAdded bool) {
	if !monitor.knowsAllHosts || node.Role == ovgatev1.Role_ROLE_CONTROL || node.getMemberKey() == monitor.self.getMemberKey() || monitor.hasPeerOnNode(node) {
		return
	}
	for _, other := range monitor.observers {
		other.recordMembershipChange(node, isAdded)
	}
}

// recordOwnJoin marks a gateway node without an earlier incarnation as new to the gateways that it has not heard.
func (monitor *Monitor) recordOwnJoin() {
	if monitor.self.Role != ovgatev1.Role_ROLE_GATEWAY || monitor.hasPeerOnNode(&monitor.self) {
		return
	}
	for _, other := range monitor.observers {
		if !other.hasSpoken {
			other.recordMembershipChange(&monitor.self, true)
		}
	}
}

// findQuorums reports which kinds of quorum the votes make among all nodes, and also among those that
// gateway may know. all is the result of countVotes.
//
// Only the side with the control plane can gain nodes. It needs no gateway for the first kind of
// quorum and no host for the second. New gateway nodes count if gateway's own side lacks the majority of
// the hosts that it would need: gateway has reported that, or half of them confirm its silence.
func (monitor *Monitor) findQuorums(gateway *peer, all tally, ownVote vote, getVote func(*peer) vote) (hasHostQuorum, hasObserverMajorities bool) {
	earlier := monitor.countEarlierVotes(gateway, all, ownVote, getVote)
	hasEarlierHosts := earlier.hosts.isMajority() || earlier.hosts.groupSize == 0
	lacksHosts := gateway.lacksMajority || earlier.hosts.isAtLeastHalf()
	return all.hasHostQuorum() && hasEarlierHosts, all.hasObserverMajorities() && (lacksHosts || earlier.hasObserverMajorities())
}

// countEarlierVotes is countVotes without the nodes that have joined since gateway was last heard.
func (monitor *Monitor) countEarlierVotes(gateway *peer, all tally, ownVote vote, getVote func(*peer) vote) tally {
	if len(gateway.changes) == 0 {
		return all
	}
	return monitor.countVotesExcept(gateway.changes, ownVote, getVote)
}
