package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// A previous holder keeps a tombstone while any gateway has the session. An agent that has lost its record sends
// the guest's packets there, and a RST would end the session. That agent also resets nothing at the real holder's
// verdict, so the tombstone follows the holder, and resets the guest when none is left.

// search asks every gateway. The answers count only while asked is unchanged: a gateway may transfer the
// session to one that has already denied it, and then die.
type search struct {
	asked, awaited []model.IncarnationID
	startedAt      time.Duration
}

// follow makes the record a Tombstone. holder has had the session at term, and may have a verdict.
func (r *record) follow(holder model.IncarnationID, term model.Term) {
	r.Term, r.claimDeadline = term, 0
	r.enterState(Tombstone, holder, inquiryInterval)
	if holder == 0 || r.table.Effects.HasVerdict(holder) {
		r.handlePeerVerdict()
	} else {
		r.isFenceLost = false
		r.emit(EventFollowed)
	}
}

// handleHolderAnswer takes the answer of the gateway that a Committed session or a Tombstone follows.
func (r *record) handleHolderAnswer(message Message) {
	if r.state == Committed {
		r.state = Tombstone
		r.scheduleTimer(inquiryInterval)
		r.emit(EventAcknowledged)
	}
	switch {
	case message.Kind == KindAbsent || message.Kind == KindReplaced:
		r.remove()
	case message.Kind != KindHeld && message.Term > r.Term:
		r.follow(message.Holder, message.Term)
	default:
		r.Term = max(r.Term, message.Term)
	}
}

func (r *record) startSearch() {
	r.enterState(Searching, r.current.peer, repeatInterval)
	asked := r.table.Effects.ListAdopters()
	r.search = &search{asked: asked, awaited: slices.Clone(asked), startedAt: r.table.Now()}
}

func (r *record) continueSearch() {
	if !slices.Equal(r.search.asked, r.table.Effects.ListAdopters()) {
		r.startSearch()
	}
	r.scheduleTimer(repeatInterval)
	for _, gateway := range r.search.awaited {
		r.reply(exchange{gateway, r.current.attempt}, Message{Kind: KindInquiry, Holder: r.current.peer, Term: r.Term})
	}
	if len(r.search.awaited) == 0 {
		r.resetAbove(r.Term)
	}
}

func (r *record) handleSearchAnswer(sender model.IncarnationID, message Message) {
	switch {
	case message.Kind == KindReplaced:
		r.remove()
	case message.Kind == KindHeld:
		r.follow(sender, max(r.Term, message.Term))
	case message.Term > r.Term:
		r.follow(message.Holder, message.Term)
	case message.Kind == KindReserved:
		// The sender may reuse the port after its own reset, and a late claim from here could take that connection.
	default:
		r.search.awaited = slices.DeleteFunc(r.search.awaited, func(gateway model.IncarnationID) bool { return gateway == sender })
		if len(r.search.awaited) == 0 {
			r.continueSearch()
		}
	}
}

// resetAbove claims the connection of a session whose last holder had term.
func (r *record) resetAbove(term model.Term) {
	next, exists := term.Next()
	if !r.HasGuest || !exists {
		r.remove()
		return
	}
	wasResetting := r.state == Resetting
	if r.lostHolder = 0; r.allowsFailover {
		r.lostHolder = r.current.peer
	}
	r.state, r.Term, r.current, r.search, r.isFenced, r.isUngranted = Resetting, next, exchange{}, nil, true, true
	if !wasResetting {
		r.emit(EventOrphaned)
	}
	if r.state == Resetting {
		r.startClaim()
	}
}

// handleSuperseded takes the agent's word that another gateway has the connection.
func (r *record) handleSuperseded(result model.ClaimResult) {
	if r.state == Resetting && (result.Holder == 0 || r.table.Effects.HasVerdict(result.Holder)) {
		r.resetAbove(cmp.Or(result.Term, r.Term))
		return
	}
	r.state = Tombstone
	r.emit(EventSuperseded)
	r.follow(result.Holder, max(r.Term, result.Term))
}
