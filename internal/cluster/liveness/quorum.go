package liveness

import (
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// share is the part of a group of witnesses that agrees.
type share struct{ count, groupSize int }

func (part share) isMajority() bool { return 2*part.count > part.groupSize }

func (part share) isAtLeastHalf() bool { return 2*part.count >= part.groupSize }

// tally has one share for each group of witnesses. There are two kinds of quorum:
//
//   - a majority of the hosts, if supportsHostMajority;
//   - hasObserverMajorities, if no host objects.
//
// Any two quorums have a witness in common, so only one side of a partition can have one.
type tally struct{ hosts, controls, gateways share }

func (votes tally) supportsHostMajority() bool {
	return votes.controls.isMajority() || votes.gateways.isAtLeastHalf()
}

func (votes tally) hasHostQuorum() bool {
	return votes.hosts.isMajority() && votes.supportsHostMajority()
}

func (votes tally) hasObserverMajorities() bool {
	return votes.controls.isMajority() && votes.gateways.isMajority()
}

func (votes tally) hasQuorum() bool { return votes.hasHostQuorum() || votes.hasObserverMajorities() }

// vote is the position of one incarnation.
type vote uint8

// A gateway node's vote is the greatest among its incarnations.
const (
	abstains vote = iota
	agrees
	disagrees
)

// countVotes tallies the local incarnation's ownVote, and getVote of each peer.
func (monitor *Monitor) countVotes(ownVote vote, getVote func(*peer) vote) tally {
	return monitor.countVotesExcept(nil, ownVote, getVote)
}

// countVotesExcept is countVotes without the nodes that have joined according to changes.
func (monitor *Monitor) countVotesExcept(changes membershipChanges, ownVote vote, getVote func(*peer) vote) tally {
	var votes tally
	memberCount, gatewayVotes := 0, map[string]vote{}
	addVote := func(node *Node, cast vote) {
		if changes[node.getMemberKey()] {
			return
		}
		group := &votes.hosts
		switch node.Role {
		case ovgatev1.Role_ROLE_GATEWAY:
			gatewayVotes[node.Name] = max(gatewayVotes[node.Name], cast)
			return
		case ovgatev1.Role_ROLE_CONTROL:
			group = &votes.controls
			memberCount = max(memberCount, node.MemberCount)
		}
		group.add(cast)
	}
	addVote(&monitor.self, ownVote)
	for _, list := range [][]*peer{monitor.hosts, monitor.observers} {
		for _, witness := range list {
			addVote(&witness.Node, getVote(witness))
		}
	}
	for _, cast := range gatewayVotes {
		votes.gateways.add(cast)
	}
	votes.controls.groupSize = max(votes.controls.groupSize, memberCount)
	return votes
}

func (part *share) add(cast vote) {
	part.groupSize++
	if cast == agrees {
		part.count++
	}
}

// MayBeSuspected reports whether the nodes that a gateway did not hear at its last Tick make a
// quorum. They may then issue a verdict on it that it cannot learn. They may also just be down.
func (monitor *Monitor) MayBeSuspected() bool { return monitor.mayBeSuspected }

// IsNewlyCutOff is MayBeSuspected for only the nodes that fell silent within partitionWindow. It holds at
// the start of a partition, and not for nodes that fail one after another.
func (monitor *Monitor) IsNewlyCutOff() bool { return monitor.isNewlyCutOff }

// partitionWindow is twice the time after which a gateway acts on IsNewlyCutOff.
const partitionWindow = 8 * time.Second

// MayBecomeSuspected reports whether the gateways and control nodes that missed their last heartbeat
// suffice for a quorum's share of them. After a partition it holds one second before MayBeSuspected.
func (monitor *Monitor) MayBecomeSuspected() bool { return monitor.mayBecomeSuspected }

// reviewContacts updates what a gateway concludes from the nodes that it does not hear.
func (monitor *Monitor) reviewContacts(running time.Duration) {
	voteBySilence := func(threshold time.Duration) func(*peer) vote {
		return func(witness *peer) vote {
			if witness.isHeardWithin(threshold, running) {
				return disagrees
			}
			return agrees
		}
	}
	silent := monitor.countVotes(disagrees, voteBySilence(repeatThreshold))
	monitor.lacksMajority = silent.hosts.isAtLeastHalf()
	monitor.mayBeSuspected = monitor.mayIssueVerdict(silent, voteBySilence(repeatThreshold), running)
	voteByNewSilence := func(witness *peer) vote {
		if !witness.isHeardWithin(partitionWindow, running) {
			return abstains
		}
		return voteBySilence(repeatThreshold)(witness)
	}
	monitor.isNewlyCutOff = monitor.mayBeSuspected && monitor.mayIssueVerdict(monitor.countVotes(disagrees, voteByNewSilence), voteByNewSilence, running)
	// The first condition saves a pass over all hosts. Both kinds of quorum imply the second.
	hasMissedHeartbeat := func(observer *peer) bool { return !observer.isHeardWithin(missedHeartbeatThreshold, running) }
	monitor.mayBecomeSuspected = slices.ContainsFunc(monitor.observers, hasMissedHeartbeat) &&
		monitor.countVotes(disagrees, voteBySilence(missedHeartbeatThreshold)).supportsHostMajority()
}

// mayIssueVerdict reports whether votes, the tally of getVote, can be a quorum against the local gateway.
func (monitor *Monitor) mayIssueVerdict(votes tally, getVote func(*peer) vote, running time.Duration) bool {
	return votes.hasQuorum() || slices.ContainsFunc(monitor.observers, func(other *peer) bool {
		// A gateway that does not know the local node issues no verdict on it.
		return !other.isHeardWithin(repeatThreshold, running) && !other.changes[monitor.self.getMemberKey()] &&
			monitor.countEarlierVotes(other, votes, disagrees, getVote).hasQuorum()
	})
}
