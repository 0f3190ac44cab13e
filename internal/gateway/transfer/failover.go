package transfer

import (
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// A failover is a transfer whose holder is dead (journal/failover.md). The successor builds the session from the agent's
// record and stores it, and the agent's grant takes the place of the holder's commit. Such a Stored record has no peer.

// Protect makes the agents keep a fence for a Held session, which failover needs. A successor calls it at EventAdopted.
func (table *Table) Protect(key Key) {
	r := table.records[key]
	if r == nil {
		return
	}
	if r.allowsFailover = true; !r.isFenced {
		r.isFenced = true
		table.Reclaim(key)
	}
}

// mayBeOvertaken reports whether another gateway may have recovered the session since this one's commit or search. If an agent without
// a record then granted this gateway's claim, the guest would receive a RST, or bytes whose sequence numbers may have recurred.
func (r *record) mayBeOvertaken() bool {
	switch {
	case !r.allowsFailover || !r.isUngranted:
		return false
	case r.state == Resetting:
		return !r.isFenceLost
	}
	return r.origin.peer != 0 && r.table.Effects.HasVerdict(r.origin.peer)
}

// getPredecessor returns the gateway whose verdict would make mayBeOvertaken true, or zero.
func (r *record) getPredecessor() model.IncarnationID {
	if r.allowsFailover && r.isUngranted && r.state == Held {
		return r.origin.peer
	}
	return 0
}

// maxDenialDelay exceeds a search among gateways that answer. A longer one may wait for a reset that needs this gateway's denial.
const maxDenialDelay = 2 * time.Second

// isAboutToClaim reports whether a tombstone will soon tell the agent which dead gateway has had a session that may fail over.
func (r *record) isAboutToClaim() bool {
	return r.allowsFailover && r.HasGuest && r.state == Searching && r.table.Now()-r.search.startedAt < maxDenialDelay
}

// handleLostFence takes the refusal of a claim with NeedsFence. That agent grants no failover any more, so a new search finds each earlier one.
func (r *record) handleLostFence() {
	if !r.mayBeOvertaken() {
		return // The answer is late.
	}
	event := EventSuperseded
	if r.state == Resetting {
		event = EventResetCanceled
	}
	r.state, r.isFenceLost = Tombstone, true
	r.emit(event)
	r.follow(0, r.Term)
}

// StoreRecovered is Store for a session whose Term is that of the agent's record. It calls accept with the term to commit,
// unless the gateway has the session already. If that reports true, the owner asks the agent, and then calls DecideRecovered.
func (table *Table) StoreRecovered(session Session, accept func(term model.Term) bool) {
	previous := table.records[session.Key]
	if previous != nil {
		if previous.state < Tombstone || previous.state == Resetting && !previous.isUngranted {
			return
		}
		// The term must also exceed that of each claim that this gateway has sent for a reset.
		session.Term = max(session.Term, previous.Term)
		if previous.state == Resetting {
			previous.claimDeadline = 0
			previous.enterState(Tombstone, 0, repeatInterval)
			previous.emit(EventResetCanceled)
			previous.startSearch()
		}
	}
	term, exists := session.Term.Next()
	if session.Term = term; exists && !table.isTaken(session.Key) && accept(term) {
		r := table.addRecord(session, Stored)
		r.hadTombstone, r.allowsFailover = previous != nil, true
	}
}

// DecideRecovered follows StoreRecovered. outcome is zero if the agent's decision is unknown.
func (table *Table) DecideRecovered(key Key, outcome model.FailoverOutcome) {
	switch r := table.records[key]; {
	case r == nil || r.state != Stored || r.current.peer != 0:
	case outcome == model.FailoverGranted:
		r.adopt()
	case outcome == 0:
		// An agent that has granted the term expects the guest's reset from this gateway.
		r.state = Tombstone
		r.emit(EventDiscarded)
		r.follow(0, r.Term)
	default:
		r.discard()
	}
}

// followsSearcher reports whether r, which may be nil, is a tombstone whose holder searches for the session, and so does not have it.
// The terms decide nothing then, because r may have the term of a failover that no agent has granted.
func (r *record) followsSearcher(sender model.IncarnationID, message Message) bool {
	return r != nil && r.state == Tombstone && r.current.peer == sender && message.Kind == KindInquiry && message.Term != 0
}
