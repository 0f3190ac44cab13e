package transfer

import "github.com/ovgate/ovgate/internal/model"

// MessageKind has the values of the protobuf enum TransferStepKind.
type MessageKind int32

// The kinds of Message.
const (
	// KindStored and KindRefused answer a store. KindCommit and KindCancel answer KindStored.
	KindStored MessageKind = iota + 1
	KindRefused
	KindCommit
	KindCancel
	// KindInquiry asks who has a session. The remaining kinds answer it and KindCommit. A gateway
	// that cannot answer yet stays silent, and the question is repeated.
	KindInquiry
	// KindHeld means that an agent has granted the sender's term, or that the session needs no grant.
	KindHeld
	// KindMoved names the Holder that the sender's tombstone follows.
	KindMoved
	KindAbsent
	// KindReplaced means that a later session has the connection, or may get it.
	KindReplaced
	// KindReserved is KindMoved from the gateway that has the session's address. That one resets the guest if necessary.
	KindReserved
)

// Message goes from one Table to that of another gateway.
type Message struct {
	Kind    MessageKind
	Key     Key
	Attempt uint64
	// Holder and Term are set in KindHeld, where Holder is 0, in KindMoved and KindReserved, and in the KindInquiry of a search.
	Holder model.IncarnationID
	Term   model.Term
}

func (r *record) reply(to exchange, message Message) {
	if to.peer != 0 {
		message.Key, message.Attempt = r.Key, to.attempt
		r.table.Effects.Send(to.peer, message)
	}
}

// Freeze begins the transfer of a Held session that has a next term. The owner stops both legs, and sends
// successor the session's state with the results. That message must not be delivered twice: a second copy
// could bring back a session that has ended.
func (table *Table) Freeze(key Key, successor model.IncarnationID) (attempt uint64, term model.Term, isFrozen bool) {
	r := table.records[key]
	if r == nil || r.state != Held {
		return 0, 0, false
	}
	if term, isFrozen = r.Term.Next(); isFrozen {
		r.enterState(Frozen, successor, freezeTimeout)
	}
	return r.current.attempt, term, isFrozen
}

// Cancel ends the transfer of a Frozen session, and has no effect on any other.
func (table *Table) Cancel(key Key) {
	if r := table.records[key]; r != nil && r.state == Frozen {
		r.reply(r.current, Message{Kind: KindCancel})
		r.state, r.current = Held, exchange{}
		if r.claimDeadline != 0 {
			r.startClaim()
		}
		r.emit(EventThawed)
	}
}

// Store answers the holder of session, whose Term is the successor's. It calls accept unless the protocol
// forbids the transfer. If that reports true, EventAdopted or EventDiscarded follows.
func (table *Table) Store(holder model.IncarnationID, attempt uint64, session Session, accept func() bool) {
	if r := table.records[session.Key]; r != nil && r.state == Stored && r.current.peer == holder && r.current.attempt < attempt {
		r.discard() // Its cancellation was lost.
	}
	previous := table.records[session.Key]
	isVacant := previous == nil || previous.state >= Committed && previous.state <= Searching && previous.Term < session.Term
	if !isVacant || session.HasGuest && table.isTaken(session.Key) || table.Effects.HasVerdict(holder) || !accept() {
		table.Effects.Send(holder, Message{Kind: KindRefused, Key: session.Key, Attempt: attempt})
		return
	}
	isUnacknowledged := previous != nil && previous.state == Committed
	r := table.addRecord(session, Stored)
	r.current, r.hadTombstone = exchange{holder, attempt}, previous != nil
	r.repeatMessage(KindStored, repeatInterval)
	if isUnacknowledged {
		r.emit(EventAcknowledged)
	}
}

// isTaken reports whether another session reserves the connection of key, which has no guest leg here.
func (table *Table) isTaken(key Key) bool {
	other := table.connections[key.Connection]
	return other != nil && other.Key != key || table.Effects.HasLeg(key.Connection)
}

func (r *record) discard() {
	if r.hadTombstone {
		r.state = Tombstone
		r.emit(EventDiscarded)
		r.follow(r.current.peer, r.Term-1)
		return
	}
	r.unlist()
	r.emit(EventDiscarded)
	r.emit(EventRemoved)
}

// HandleMessage ignores an unknown kind.
func (table *Table) HandleMessage(sender model.IncarnationID, message Message) {
	r, asked := table.records[message.Key], exchange{sender, message.Attempt}
	isIn := func(state State) bool { return r != nil && r.state == state && r.current == asked }
	switch message.Kind {
	case KindStored:
		switch {
		case isIn(Frozen):
			r.state, r.claimDeadline = Committed, 0
			r.Term++
			r.scheduleTimer(repeatInterval)
			r.reply(asked, Message{Kind: KindCommit})
			r.emit(EventCommitted)
		case isIn(Committed):
			r.reply(asked, Message{Kind: KindCommit})
		default:
			table.Effects.Send(sender, Message{Kind: KindCancel, Key: message.Key, Attempt: message.Attempt})
		}
	case KindRefused:
		if isIn(Frozen) {
			table.Cancel(r.Key)
		}
	case KindCancel:
		if isIn(Stored) {
			r.discard()
		}
	case KindCommit, KindInquiry:
		if message.Kind == KindCommit && isIn(Stored) {
			r.adopt()
			return
		}
		// The sender of a search may wait for this gateway's reset, which must not wait for inquiryInterval.
		if r != nil && r.state == Tombstone && message.Term > r.Term || r.followsSearcher(sender, message) {
			r.follow(message.Holder, max(r.Term, message.Term))
		}
		table.answerInquiry(asked, message.Key)
	case KindHeld, KindMoved, KindAbsent, KindReplaced, KindReserved:
		if isIn(Committed) || isIn(Tombstone) {
			r.handleHolderAnswer(message)
		} else if r != nil && r.state == Searching && r.current.attempt == message.Attempt {
			r.handleSearchAnswer(sender, message)
		}
	}
}

func (r *record) adopt() {
	r.state, r.origin, r.current, r.isFenced, r.isUngranted = Held, r.current, exchange{}, true, true
	r.emit(EventAdopted)
	switch {
	case r.state != Held:
	case r.HasGuest:
		r.startClaim()
	default:
		r.confirmTerm()
	}
}

// confirmTerm lets the previous holder retire.
func (r *record) confirmTerm() {
	if r.isUngranted {
		r.isUngranted = false
		r.reply(r.origin, Message{Kind: KindHeld, Term: r.Term})
	}
}

func (table *Table) answerInquiry(asked exchange, key Key) {
	isOrigin := key.Gateway == table.Address
	switch r := table.records[key]; {
	case r == nil:
		kind := KindAbsent
		// A tombstone may be that of an earlier session.
		if other := table.connections[key.Connection]; isOrigin || other != nil && other.state < Tombstone {
			kind = KindReplaced
		}
		table.Effects.Send(asked.peer, Message{Kind: kind, Key: key, Attempt: asked.attempt})
	case r.state == Tombstone || r.state == Searching:
		kind := KindMoved
		if isOrigin {
			kind = KindReserved
		}
		r.reply(asked, Message{Kind: kind, Holder: r.current.peer, Term: r.Term})
	case r.state != Stored && r.state != Committed && !r.isUngranted:
		r.reply(asked, Message{Kind: KindHeld, Term: r.Term})
	}
}
