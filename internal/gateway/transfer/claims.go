package transfer

import (
	"math"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// Answer is what a gateway says to an agent's query about a connection.
type Answer uint8

// The answers.
const (
	AnswerDenial Answer = iota
	AnswerClaim
	// AnswerNone is for a transfer in progress. The agent asks again.
	AnswerNone
)

func (r *record) getClaim() model.SessionClaim {
	return model.SessionClaim{
		Connection: r.ConnectionKey, Session: r.Session.Session, Term: r.Term, InitialSequence: r.InitialSequence,
		IsOrphan: r.state == Resetting, NeedsFence: r.mayBeOvertaken(), LostHolder: r.lostHolder, Predecessor: r.getPredecessor(),
	}
}

func (r *record) mayClaim() bool { return r.HasGuest && (r.state == Held || r.state == Resetting) }

// Reclaim follows each resume and abort of the session's VM, and each restart of its agent.
func (table *Table) Reclaim(key Key) {
	switch r := table.records[key]; {
	case r == nil || !r.isFenced:
	case r.mayClaim():
		r.startClaim()
	case r.state == Frozen && r.HasGuest:
		r.claimDeadline = table.Now() + table.ClaimTimeout
	}
}

// ContinueWait may be called for EventAdopted, with the time for which the guest leg has stood still. That counts toward the first claim's timeout.
func (table *Table) ContinueWait(key Key, duration time.Duration) {
	if r := table.records[key]; r != nil {
		r.previousWait = max(0, min(duration, table.ClaimTimeout-minClaimTimeout))
	}
}

func (r *record) startClaim() {
	r.claimDeadline, r.claimCount, r.previousWait = r.table.Now()+r.table.ClaimTimeout-r.previousWait, 0, 0
	r.repeatClaim()
}

func (r *record) repeatClaim() {
	switch {
	case r.claimDeadline == 0:
	case r.table.Now() >= r.claimDeadline:
		if r.claimDeadline = 0; r.state == Held {
			r.confirmTerm() // The previous holder has no session left to protect.
		}
		r.emit(EventClaimTimeout)
	default:
		r.scheduleTimer(minClaimInterval << min(r.claimCount, maxClaimBackoff))
		r.claimCount = min(r.claimCount, math.MaxUint8-1) + 1
		r.table.Effects.SendClaim(r.VM, r.getClaim())
	}
}

// AnswerQuery returns a claim with AnswerClaim, which the owner sends to the agent that has asked, at the
// query's epoch. The owner first calls Hold for an established guest leg without a record.
func (table *Table) AnswerQuery(connection Connection) (Answer, model.SessionClaim) {
	switch r := table.connections[connection]; {
	case r != nil && r.isAboutToClaim():
		// The agent's fence may still name this gateway, and a denial would end its replay record before this search's claim.
		return AnswerNone, model.SessionClaim{}
	case r == nil || r.state == Tombstone || r.state == Searching:
		return AnswerDenial, model.SessionClaim{}
	case !r.mayClaim():
		return AnswerNone, model.SessionClaim{}
	default:
		if r.isFenced = true; r.claimDeadline == 0 {
			r.claimDeadline, r.claimCount = table.Now()+table.ClaimTimeout, 1
			r.scheduleTimer(minClaimInterval)
		}
		return AnswerClaim, r.getClaim()
	}
}

// HandleClaimResult takes the answer of the agent at the VM's present location, for its present epoch.
func (table *Table) HandleClaimResult(vm model.VMID, result model.ClaimResult) {
	r := table.records[Key{Connection{vm, result.Claim.Connection}, result.Claim.Session}]
	if r == nil || !r.mayClaim() || result.Claim.GetIdentity() != r.getClaim().GetIdentity() {
		return
	}
	switch result.Outcome {
	case model.ClaimGranted:
		// After a repetition, the grant that has changed the fence may be the one whose answer was lost.
		isChange := r.isUngranted || !result.WasHolder || r.claimDeadline != 0 && r.claimCount > 1
		r.claimDeadline = 0
		r.confirmTerm()
		if isChange {
			r.emit(EventGranted)
		}
	case model.ClaimSuperseded:
		r.handleSuperseded(result)
	case model.ClaimFenceLost:
		r.handleLostFence()
	case model.ClaimEnded, model.ClaimConflict:
		// An orphan's claims would keep the agent from resetting the later session after its holder's verdict.
		if result.Outcome == model.ClaimEnded || r.state == Resetting {
			r.claimDeadline = 0
			r.emit(EventConnectionEnded)
		}
	}
}
