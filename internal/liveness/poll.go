package liveness

import (
	"math/bits"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// A poll asks all hosts about a suspect. One observer's poll suffices for a verdict, and the polls
// of all would delay the answers of loaded hosts beyond ConfirmationLifetime. So the observers that
// hear each other and the hosts rank themselves for each suspect, and poll in groups of 1, 2, 4 and
// so on, one round trip apart. The verdict of an earlier group ends the suspicion of the later ones.
// No group waits for a message of another. See journal/verdict-load.md.

const (
	// minRoundTrip and maxRoundTrip bound the time between two groups.
	minRoundTrip = observerTick
	maxRoundTrip = ConfirmationLifetime / 2
	// rankThreshold is the silence after which another observer is not expected to poll.
	rankThreshold = 3 * PeerInterval
)

// suspicion is an observer's state for a gateway that has been silent for SilenceThreshold.
type suspicion struct {
	startTime, lastQuery time.Duration // running time
	lastPoll             time.Duration // running time, 0 before the first poll
	// confirmations maps a host to the monotonic time of the last query that it has confirmed.
	confirmations map[model.IncarnationID]time.Duration
	// newestConfirmation is the highest value in confirmations.
	newestConfirmation time.Duration
	// roundTrip is the longest time from a query to its confirmation.
	roundTrip time.Duration
}

func (state *suspicion) addConfirmation(host model.IncarnationID, askedAt, now time.Duration) {
	state.confirmations[host] = max(askedAt, state.confirmations[host])
	state.newestConfirmation = max(askedAt, state.newestConfirmation)
	state.roundTrip = max(now-askedAt, state.roundTrip)
}

// SetLacksMajority records whether an observer's heartbeat states that it hears no majority of the hosts.
func (monitor *Monitor) SetLacksMajority(observer model.IncarnationID, lacksMajority bool) {
	if sender := monitor.peers[observer]; sender != nil {
		sender.lacksMajority = lacksMajority
	}
}

// getPollGroup returns the number of groups that poll about subject before this observer.
// Incarnation IDs are random, so each subject gives another order.
func (monitor *Monitor) getPollGroup(subject model.IncarnationID, running time.Duration) int {
	var rank uint
	for _, other := range monitor.observers {
		// If loaded hosts make every gateway lack a majority, the order remains.
		mayPoll := other.hasSpoken && running-other.silentSince < rankThreshold && (!other.lacksMajority || monitor.lacksMajority)
		if mayPoll && other.id^subject < monitor.self^subject {
			rank++
		}
	}
	return bits.Len(rank+1) - 1
}

// appendPoll appends the queries of a poll about suspect, if one is due.
func (monitor *Monitor) appendPoll(actions []Action, suspect *peer, now time.Duration) []Action {
	state, running := suspect.suspicion, monitor.clock.Read(now)
	// Without a valid confirmation, the hosts hear the suspect or answer too late for a verdict.
	if len(monitor.hosts) <= querySampleSize || len(state.confirmations) == 0 || now-state.newestConfirmation > ConfirmationLifetime {
		return actions
	}
	roundTrip := min(max(state.roundTrip, minRoundTrip), maxRoundTrip)
	dueTime := state.startTime
	if state.lastPoll != 0 {
		dueTime = state.lastPoll + max(roundTrip, PeerInterval)
	}
	if running < dueTime+time.Duration(monitor.getPollGroup(suspect.id, running))*roundTrip-observerTick/2 {
		return actions
	}
	state.lastPoll = running
	for _, host := range monitor.hosts {
		// A newer confirmation is still valid when the answers to this poll arrive.
		if askedAt, hasConfirmed := state.confirmations[host.id]; !hasConfirmed || now-askedAt >= ConfirmationLifetime-maxRoundTrip {
			actions = append(actions, Action{Kind: SendSilenceQuery, To: host.id, Subject: suspect.id})
		}
	}
	return actions
}
