package conntrack

import (
	"maps"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/model"
)

// fence is the last granted claim on a connection. A connection without one belongs to the gateway that has its address.
type fence struct {
	holder          model.IncarnationID
	session         model.SessionID
	term            model.Term
	initialSequence seqnum.Value
	// isVerified is set if no later claim can have been granted. Otherwise the fence only refuses the
	// session's earlier terms: it passes no packet in either direction, and causes no reset.
	isVerified bool
	// hadReplay is set if the fence is from the encoding of a connection that allowed failover.
	hadReplay bool
}

// HasFences reports whether AdmitInbound can refuse a packet from its sender's own address.
func (table *Table) HasFences() bool { return len(table.fences) > 0 }

// CountUnverifiedFences returns the number of connections that pass no packet until a claim.
func (table *Table) CountUnverifiedFences() (count int) {
	for _, present := range table.fences {
		if !present.isVerified {
			count++
		}
	}
	return count
}

func (table *Table) setFence(key Key, value fence) {
	if table.fences == nil {
		table.fences = map[Key]fence{}
	}
	table.fences[key] = value
}

// ApplyClaim decides on a claim that names claimEpoch, for a VM that runs here at runningEpoch.
// It returns the encoding of the connection's record if the holder or the term has changed, and otherwise nil.
func (table *Table) ApplyClaim(claimant model.IncarnationID, claim model.SessionClaim, claimEpoch, runningEpoch model.Epoch) (result model.ClaimResult, encoded []byte) {
	if claimEpoch != runningEpoch {
		// The claim may predate a stay on another host, whose grants this Table need not have.
		return model.ClaimResult{Claim: claim, Outcome: model.ClaimNotRunning}, nil
	}
	key := claim.Connection
	if present := table.fences[key]; claim.LostHolder != 0 && claim.Term > model.FirstTerm && present.session == claim.Session && present.holder == claimant {
		table.followTransfer(key, claim.LostHolder, claim.Term-1)
	}
	present, isFenced := table.fences[key]
	present.hadReplay = false
	value := table.entries[key]
	result = model.ClaimResult{Claim: claim, Holder: value.incarnation}
	if isFenced {
		result.Holder, result.Term = present.holder, present.term
	}
	isSameSession := isFenced && present.session == claim.Session
	isOtherConnection := value.acceptedSequence != 0 && value.acceptedSequence != seqnum.Value(claim.InitialSequence)
	switch {
	case isSameSession && (claim.Term < present.term || claim.Term == present.term && claimant != present.holder):
		result.Outcome = model.ClaimSuperseded
		return result, nil
	case value.isDead() || isOtherConnection:
		result.Outcome = model.ClaimEnded
		return result, nil
	case present.isVerified && !isSameSession:
		table.openInquiry(key)
		result.Outcome = model.ClaimConflict
		return result, nil
	case claim.NeedsFence && !present.isVerified && table.IsAwaitingReplays():
		result.Outcome = model.ClaimNotRunning
		return result, nil
	case claim.NeedsFence && !present.isVerified:
		// This Table cannot tell whether another gateway has recovered the session.
		result.Outcome = model.ClaimFenceLost
		return result, nil
	case claim.IsOrphan && claimant != present.holder && table.findFailoverRecord(key) != nil:
		// A live holder either claims the session or denies it, and a dead one's record expires.
		table.openInquiry(key)
		result.Outcome = model.ClaimNotRunning
		return result, nil
	}
	if record := table.replays[key]; record != nil && record.IsComplete() && !isSameSession {
		table.removeReplay(key)
	}
	table.applyClaimedProgress(key, claim.Progress)
	table.supersedeFinalReplay(key)
	if value.flags&flagUnverified != 0 || isFenced && !isSameSession {
		value = entry{}
	}
	value.incarnation, value.idleCount, value.resetCount, value.isDenied = claimant, 0, 0, false
	table.setEntry(key, value)
	granted := fence{holder: claimant, session: claim.Session, term: claim.Term, initialSequence: seqnum.Value(claim.InitialSequence), isVerified: true}
	table.setFence(key, granted)
	delete(table.inquiries, key)
	if granted != present {
		encoded = appendFence(AppendConnection(nil, key, claimant), key, granted)
	}
	return model.ClaimResult{Claim: claim, Outcome: model.ClaimGranted, Holder: claimant, Term: claim.Term, WasHolder: granted == present}, encoded
}

// TrackSYNACK takes a guest's segment with the SYN flag, which shows the SYN that it has accepted.
func (table *Table) TrackSYNACK(key Key, ack seqnum.Value) {
	value, isTracked := table.entries[key]
	if !isTracked || value.isDead() {
		return
	}
	value.acceptedSequence = 0
	// Otherwise a late SYN has come between, or the guest answers a tickle.
	if ack == value.initialSequence+1 {
		value.acceptedSequence, value.hasFullHistory = value.initialSequence, true
	}
	table.entries[key] = value
}

// AdmitInbound reports whether the guest may receive a packet of sender, and precedes all tracking of it. isForeign means
// that the key's address is not sender's own. An ICMP error has no flags. encoded is the change of the record, or nil.
func (table *Table) AdmitInbound(key Key, sender model.IncarnationID, isForeign bool, flags header.TCPFlags, sequence seqnum.Value) (isAdmitted bool, encoded []byte) {
	present, isFenced := table.fences[key]
	value, isTracked := table.entries[key]
	switch {
	case !isFenced:
		isAdmitted = !isForeign
	case !flags.Contains(header.TCPFlagSyn):
		isAdmitted = present.isVerified && sender == present.holder
	case isForeign || sequence == present.initialSequence:
		return false, nil
	case !isTracked || value.isDead():
		// A FIN or a RST may not have ended the connection, so otherwise the SYN waits for the gateways' denials.
		delete(table.fences, key)
		delete(table.inquiries, key)
		return true, appendFence(nil, key, fence{})
	}
	if !isAdmitted && !value.isDead() {
		// The record may lack a claim of sender, or have outlasted its session.
		table.openInquiry(key)
	}
	return isAdmitted, nil
}

// GetHolder returns the only gateway that may receive the guest's packets on a connection with a fence, or 0 if none may.
func (table *Table) GetHolder(key Key) (holder model.IncarnationID, isFenced bool) {
	present, isFenced := table.fences[key]
	if !present.isVerified {
		return 0, isFenced
	}
	return present.holder, true
}

// addUnverifiedFences takes fences of any age. It keeps each record that is known to be at least as new.
func (table *Table) addUnverifiedFences(saved map[Key]fence) {
	for key, added := range saved {
		present, isFenced := table.fences[key]
		value := table.entries[key]
		if value.isDead() || isFenced && !added.isLaterTermOf(present) || !isFenced && value.hasFullHistory {
			continue
		}
		added.isVerified = false
		table.setFence(key, added)
		table.setEntry(key, entry{incarnation: added.holder, flags: value.flags&flagsClosed | flagUnverified, idleCount: idleSweepCount})
		delete(table.inquiries, key)
	}
}

func (value fence) isLaterTermOf(other fence) bool {
	return value.session == other.session && value.term > other.term
}

// sweepFences precedes the removal of entries, so a fence outlasts its entry by up to one SweepInterval.
func (table *Table) sweepFences() {
	maps.DeleteFunc(table.fences, func(key Key, _ fence) bool {
		_, isTracked := table.entries[key]
		return !isTracked
	})
	if len(table.fences) == 0 {
		table.fences = nil
	}
}
