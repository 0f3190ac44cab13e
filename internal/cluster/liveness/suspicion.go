package liveness

import (
	"math/bits"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// An observer asks about a suspect in three steps, each only if the answers so far allow a quorum:
//
//  1. a sample of the hosts;
//  2. the control nodes and the gateways;
//  3. all hosts, which is a poll.
//
// One observer's poll suffices for a verdict, and the polls of all would delay the answers of loaded
// hosts beyond ConfirmationLifetime. So the observers that hear each other and the hosts rank
// themselves for each suspect, and poll in groups of 1, 2, 4 and so on, one round trip apart. The
// verdict of an earlier group ends the suspicion of the later ones. No group waits for a message of
// another. See journal/verdict-load.md and journal/verdict-quorums.md.

const (
	// querySampleSize is the number of hosts in the sample.
	querySampleSize = 8
	// minRoundTrip and maxRoundTrip bound the time between two groups.
	minRoundTrip = observerTick
	maxRoundTrip = ConfirmationLifetime / 2
	// lastRequestTimeout is the time that a suspect gets to answer once a quorum has confirmed. When a
	// partition heals, the witnesses of several sides can make a quorum before its next heartbeat arrives.
	lastRequestTimeout = 200 * time.Millisecond
	// rankThreshold is the silence after which another observer is not expected to poll.
	rankThreshold = 3 * PeerInterval
)

// suspicion is an observer's state for a gateway that has been silent for SilenceThreshold.
type suspicion struct {
	// These are running times. The last three are 0 before the event.
	startTime, lastSample, lastObserverQuery, lastPoll time.Duration
	// unopposedSince is the running time of the first poll after the last objection's expiry, or 0.
	unopposedSince time.Duration
	// quorumSince and lastQuorum are the first and the last running time of the latest quorum.
	quorumSince, lastQuorum time.Duration

	// confirmations maps a witness to getLifetimeStart of its last confirmation.
	confirmations map[model.IncarnationID]time.Duration
	// hostConfirmationExpiry is the monotonic time until which some host's confirmation is valid.
	hostConfirmationExpiry time.Duration
	// objectionExpiry is the monotonic time until which some host is known to hear the suspect.
	objectionExpiry time.Duration
	// roundTrip is the longest time from a query to a host's confirmation.
	roundTrip time.Duration
}

// Answer is a witness's reply to a silence query.
type Answer struct {
	Subject model.IncarnationID
	// AskedAt is the send time of the query, on the observer's monotonic clock.
	AskedAt time.Duration
	// IsConfirmation is set if the witness has not heard Subject for SilenceThreshold.
	IsConfirmation bool
	// IsNewNode is set if the witness's node has joined after Subject fell silent.
	IsNewNode bool
	// IsObjection is set if a host heard Subject only Silence ago. Observers pass that on, since the
	// one that asks may reach no host.
	IsObjection bool
	Silence     time.Duration
}

// AnswerQuery returns the reply to a silence query, if one is due. A witness that has never heard
// the subject counts the silence from its own start, whether or not it has the subject's registration.
func (monitor *Monitor) AnswerQuery(subject model.IncarnationID, askedAt, now time.Duration) (answer Answer, isDue bool) {
	answer = Answer{Subject: subject, AskedAt: askedAt, Silence: monitor.clock.Read(now)}
	found := monitor.peers[subject]
	if found != nil {
		if found.hasSpoken {
			answer.Silence -= found.silentSince
		}
		answer.IsNewNode = found.changes[monitor.self.getMemberKey()]
	}
	answer.IsConfirmation = answer.Silence >= SilenceThreshold
	if monitor.self.Role == ovgatev1.Role_ROLE_HOST {
		answer.IsObjection = monitor.IsHeard(subject, now)
	} else if found != nil && found.suspicion != nil && now < found.suspicion.objectionExpiry {
		answer.IsObjection = true
		answer.Silence = now + HeardThreshold - found.suspicion.objectionExpiry
	}
	return answer, answer.IsConfirmation || answer.IsObjection
}

// RecordAnswer records the answer of a witness, and returns further queries or the verdict.
func (monitor *Monitor) RecordAnswer(from model.IncarnationID, answer Answer, now time.Duration) []Action {
	witness, suspect := monitor.peers[from], monitor.peers[answer.Subject]
	if witness == nil || suspect == nil || suspect.suspicion == nil || answer.AskedAt > now {
		return nil
	}
	state := suspect.suspicion
	if answer.IsObjection {
		state.objectionExpiry = max(state.objectionExpiry, answer.AskedAt+HeardThreshold-max(0, answer.Silence))
		state.unopposedSince = 0
	}
	if !answer.IsConfirmation {
		delete(state.confirmations, from)
		return nil
	}
	if answer.IsNewNode {
		suspect.recordMembershipChange(&witness.Node, true)
	}
	start := state.getLifetimeStart(answer.AskedAt, now, monitor.clock.Read(now)-suspect.silentSince)
	state.confirmations[from] = max(state.confirmations[from], start)
	if witness.Role == ovgatev1.Role_ROLE_HOST {
		isFirst := now >= state.hostConfirmationExpiry
		state.hostConfirmationExpiry = max(state.hostConfirmationExpiry, start+ConfirmationLifetime)
		state.roundTrip = max(state.roundTrip, now-answer.AskedAt)
		// A tally for each answer to a poll would take quadratic time.
		if !isFirst && 2*len(state.confirmations) <= len(monitor.hosts) {
			return nil
		}
	}
	return monitor.appendDecision(nil, suspect, now)
}

// getLifetimeStart returns the monotonic time from which ConfirmationLifetime counts. That is askedAt, unless the
// answer is late: it then lasts for another round trip, up to SilenceThreshold. One whose query may precede the
// suspect's silence, which is in running time, gets no extension.
func (state *suspicion) getLifetimeStart(askedAt, now, silence time.Duration) time.Duration {
	if askedAt < state.objectionExpiry {
		// A host has still heard the suspect, so the observer's silence does not show that the answer is current.
		silence = min(silence, SilenceThreshold)
	}
	if roundTrip := now - askedAt; roundTrip < silence {
		return max(askedAt, now+min(roundTrip, SilenceThreshold)-ConfirmationLifetime)
	}
	return askedAt
}

// LacksMajority returns what the local gateway's heartbeats state for SetLacksMajority.
func (monitor *Monitor) LacksMajority() bool { return monitor.lacksMajority }

// SetLacksMajority records whether an observer's heartbeat states that it hears no majority of the hosts.
func (monitor *Monitor) SetLacksMajority(observer model.IncarnationID, lacksMajority bool) {
	if sender := monitor.peers[observer]; sender != nil {
		sender.lacksMajority = lacksMajority
	}
}

// getTurnDelay returns the time that the groups before this observer's need for a verdict on subject.
// Incarnation IDs are random, so each subject gives another order.
func (monitor *Monitor) getTurnDelay(subject model.IncarnationID, running, roundTrip time.Duration) time.Duration {
	var rank uint
	for _, other := range monitor.observers {
		isEarlier := other.ID^subject < monitor.self.ID^subject
		if other.lacksMajority != monitor.lacksMajority {
			isEarlier = monitor.lacksMajority
		}
		if isEarlier && other.isHeardWithin(rankThreshold, running) {
			rank++
		}
	}
	if rank == 0 {
		return 0
	}
	return lastRequestTimeout + time.Duration(bits.Len(rank+1)-1)*roundTrip
}

// tickSuspicion appends what is due for a gateway that has been silent for SilenceThreshold.
func (monitor *Monitor) tickSuspicion(actions []Action, suspect *peer, now time.Duration) []Action {
	running := monitor.clock.Read(now)
	if suspect.suspicion == nil {
		suspect.suspicion = &suspicion{startTime: running, confirmations: map[model.IncarnationID]time.Duration{}}
	}
	state := suspect.suspicion
	if isDue(&state.lastSample, running, PeerInterval) {
		actions = monitor.appendQueries(actions, SendSilenceQuery, suspect.ID, monitor.hosts, querySampleSize)
		actions = monitor.appendQueries(actions, SendVerdictQuery, suspect.ID, monitor.observers, 1)
		if len(monitor.hosts) <= querySampleSize {
			state.recordPoll(running, now)
		}
	}
	mayReachQuorum := now < state.hostConfirmationExpiry || now >= state.objectionExpiry
	// Observers answer within a tick, however loaded the hosts are.
	turn := state.startTime + monitor.getTurnDelay(suspect.ID, running, observerTick)
	if mayReachQuorum && hasReached(running, turn) && isDue(&state.lastObserverQuery, running, PeerInterval) {
		for _, witness := range monitor.observers {
			// Control nodes exchange no heartbeats, so they do not know which of them run.
			if witness.Role == ovgatev1.Role_ROLE_CONTROL || witness.isHeardWithin(HeardThreshold, running) {
				actions = appendQueryUnlessConfirmed(actions, witness, suspect, now)
			}
		}
	}
	return monitor.appendDecision(actions, suspect, now)
}

// appendDecision appends the verdict on suspect if it has a quorum, and otherwise a poll if one is due.
func (monitor *Monitor) appendDecision(actions []Action, suspect *peer, now time.Duration) []Action {
	state, running := suspect.suspicion, monitor.clock.Read(now)
	hasHostConfirmation, isOpposed := now < state.hostConfirmationExpiry, now < state.objectionExpiry
	if isOpposed && !hasHostConfirmation {
		return actions
	}
	getVote := func(witness *peer) vote {
		if askedAt, hasConfirmed := state.confirmations[witness.ID]; hasConfirmed && now-askedAt <= ConfirmationLifetime {
			return agrees
		}
		if witness.isHeardWithin(HeardThreshold, running) {
			return disagrees
		}
		return abstains
	}
	votes := monitor.countVotes(agrees, getVote)
	isUnopposed := state.unopposedSince != 0 && running-state.unopposedSince >= ObjectionTimeout
	hasHostQuorum, hasObserverMajorities := monitor.findQuorums(suspect, votes, agrees, getVote)
	if hasHostQuorum || (hasObserverMajorities && isUnopposed) {
		return appendVerdict(actions, suspect, running)
	}
	dueTime := state.startTime
	switch {
	case len(monitor.hosts) <= querySampleSize:
		return actions
	case hasHostConfirmation && votes.supportsHostMajority():
	case !isOpposed && votes.hasObserverMajorities():
		// The sample's answers may only be late, and would give the round trip that separates the groups.
		dueTime += maxRoundTrip
	default:
		return actions
	}
	return monitor.appendPoll(actions, suspect, dueTime, now)
}

// appendVerdict appends the last requests to a suspect that has a quorum against it, and then the verdict.
func appendVerdict(actions []Action, suspect *peer, running time.Duration) []Action {
	state := suspect.suspicion
	if running-state.lastQuorum > ConfirmationLifetime {
		state.quorumSince = running
	}
	state.lastQuorum = running
	if hasReached(running, state.quorumSince+lastRequestTimeout) {
		return append(actions, Action{Kind: IssueVerdict, Subject: suspect.ID})
	}
	if isDue(&suspect.lastSent, running, observerTick) {
		actions = append(actions, Action{Kind: SendHeartbeatRequest, To: suspect.ID})
	}
	return actions
}

// appendPoll appends the queries of a poll, if one is due. The first group's first poll is due at dueTime.
func (monitor *Monitor) appendPoll(actions []Action, suspect *peer, dueTime, now time.Duration) []Action {
	state, running := suspect.suspicion, monitor.clock.Read(now)
	roundTrip := min(max(state.roundTrip, minRoundTrip), maxRoundTrip)
	if state.lastPoll != 0 {
		dueTime = state.lastPoll + max(roundTrip, PeerInterval)
	}
	if !hasReached(running, dueTime+monitor.getTurnDelay(suspect.ID, running, roundTrip)) {
		return actions
	}
	state.recordPoll(running, now)
	for _, host := range monitor.hosts {
		actions = appendQueryUnlessConfirmed(actions, host, suspect, now)
	}
	return actions
}

func (state *suspicion) recordPoll(running, now time.Duration) {
	state.lastPoll = running
	if state.unopposedSince == 0 && now >= state.objectionExpiry {
		state.unopposedSince = running
	}
}

func appendQueryUnlessConfirmed(actions []Action, witness, suspect *peer, now time.Duration) []Action {
	// A newer confirmation is still valid when the other answers arrive.
	if askedAt, hasConfirmed := suspect.suspicion.confirmations[witness.ID]; hasConfirmed && now-askedAt < ConfirmationLifetime-maxRoundTrip {
		return actions
	}
	return append(actions, Action{Kind: SendSilenceQuery, To: witness.ID, Subject: suspect.ID})
}
