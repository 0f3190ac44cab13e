// Package transfer decides which gateway owns a session, as a state machine without I/O or a clock.
// It never sees a session's bytes. journal/transfers.md has the reasons for each rule.
//
//	holder                   successor                 agent
//	Frozen    -- store -->   Stored
//	          <-- Stored --
//	Committed -- Commit -->  Held      -- claim -->
//	                                   <-- grant --
//	Tombstone <-- Held --
//
// The commit is irrevocable: the holder sends the guest nothing after its freeze, unless it cancels first, and the
// successor claims only after the commit. So at most one gateway ever sends to the guest.
//
//	State      Repeats                  Until                                   At its peer's verdict
//	Held       its claim                the grant, for ClaimTimeout at most
//	Frozen                              Stored or Refused, for freezeTimeout    Held
//	Stored     Stored                   Commit or Cancel                        discarded
//	Committed  Commit                   the successor has been granted          Searching
//	Tombstone  Inquiry to the holder    the session has ended                   Searching
//	Searching  Inquiry to all gateways  one holds the session, or all deny it   starts again
//	Resetting  its claim                the owner has reset the guest
package transfer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

const (
	// freezeTimeout is below the silence after which a client replaces its connection.
	freezeTimeout  = 2 * time.Second
	repeatInterval = 500 * time.Millisecond
	// inquiryInterval only covers a lost message, since a holder reports the end of a session by itself.
	inquiryInterval = 30 * time.Second
	// The interval between two claims doubles from minClaimInterval, maxClaimBackoff times at most.
	minClaimInterval = 40 * time.Millisecond
	maxClaimBackoff  = 3
	// minClaimTimeout lets a session whose VM has just resumed get its grant, however long it has waited elsewhere.
	minClaimTimeout = 2 * time.Second
	timerResolution = 10 * time.Millisecond
)

// Connection identifies a guest's TCP connection in the whole fleet.
type Connection struct {
	VM model.VMID
	model.ConnectionKey
}

// Key identifies a session. Its Connection may belong to a later session once the guest's socket has closed.
type Key struct {
	Connection
	Session model.SessionID
}

// Session is what a Table knows about a session.
type Session struct {
	Key
	Term model.Term
	// HasGuest is set while the guest's connection exists. InitialSequence is that of its SYN.
	HasGuest        bool
	InitialSequence uint32
}

// State is a row of the table in the package's documentation.
type State uint8

// The states. From Tombstone on, the gateway has no part in a session's bytes. A session that has never moved needs no record, and is Unknown.
const (
	Unknown State = iota
	Held
	Frozen
	Stored
	Committed
	Tombstone
	Searching
	Resetting
)

// Event tells a Table's owner what to do with a session.
type Event uint8

// The events.
const (
	// EventThawed follows Freeze. The session continues here.
	EventThawed Event = iota + 1
	// EventCommitted follows Freeze. The owner gives up both legs without a RST, and redirects the client.
	EventCommitted
	// EventAcknowledged follows EventCommitted. The gateway may retire.
	EventAcknowledged
	// EventAdopted follows Store or StoreRecovered. The session continues here, and its guest leg waits for EventGranted.
	EventAdopted
	// EventDiscarded follows Store or StoreRecovered. The session stays with its holder.
	EventDiscarded
	// EventGranted means that the agent passes the guest leg's packets, and may have dropped earlier ones.
	EventGranted
	// EventSuperseded means that another gateway has the guest's connection. The owner gives up both legs without a RST.
	EventSuperseded
	// EventConnectionEnded ends the guest leg without a RST. The owner calls CloseGuest.
	EventConnectionEnded
	// EventClaimTimeout fails the session. The owner calls CloseGuest, or Reclaim if it still has to reset the guest.
	EventClaimTimeout
	// EventFollowed means that GetHolder has changed.
	EventFollowed
	// EventOrphaned means that no gateway has the session. The owner resets the guest after EventGranted, and calls Release.
	EventOrphaned
	// EventResetCanceled follows EventOrphaned, before its grant. The owner removes the guest leg without a RST.
	EventResetCanceled
	// EventRemoved is the last event of a record.
	EventRemoved
)

// Effects is the environment of a Table. Only HandleEvent may call back into it.
type Effects interface {
	// Send may lose, delay or repeat message.
	Send(peer model.IncarnationID, message Message)
	// SendClaim sends claim to the VM's present location. During a pause, that includes the source.
	SendClaim(vm model.VMID, claim model.SessionClaim)
	HandleEvent(key Key, event Event)
	// HasLeg reports whether the owner has a guest leg with connection.
	HasLeg(connection Connection) bool
	HasVerdict(gateway model.IncarnationID) bool
	// ListAdopters returns the other gateways that adopt sessions and have no verdict, in ascending order.
	ListAdopters() []model.IncarnationID
}

// Config describes a Table.
type Config struct {
	Effects Effects
	// Address is the gateway's own ingress address.
	Address [4]byte
	// Now returns a monotonic and positive time.
	Now func() time.Duration
	// ClaimTimeout bounds the wait for a grant. Each Reclaim restarts it.
	ClaimTimeout time.Duration
}

// Table holds the sessions that move or have moved. It is not safe for concurrent use.
type Table struct {
	Config
	records map[Key]*record
	// connections holds the records with HasGuest.
	connections map[Connection]*record
	timers      *timerwheel.Wheel
	lastAttempt uint64
}

// exchange is a transfer or an inquiry. Each answer repeats its attempt, so that no late one has an effect.
type exchange struct {
	peer    model.IncarnationID
	attempt uint64
}

type record struct {
	// The Term of Committed, Tombstone and Searching is the highest that another gateway is known to have had.
	Session
	table *Table
	state State
	// current is the exchange of the present state. origin is the transfer that has brought the session here.
	current, origin exchange
	// due is the time of the state's next repetition or timeout, and nextVisit that of the earliest HandleTimer. Each may be zero.
	due, nextVisit time.Duration
	// claimDeadline is zero unless the record awaits a grant.
	claimDeadline time.Duration
	claimCount    uint8
	// previousWait shortens the ClaimTimeout of the next claim.
	previousWait time.Duration
	// isFenced is set if an agent may have a fence for the session, which then needs a claim at each location.
	isFenced bool
	// allowsFailover is set by Protect. isFenceLost lasts from handleLostFence until the record follows a live holder.
	allowsFailover, isFenceLost bool
	// isUngranted is set until the first grant of the present term.
	isUngranted bool
	// lostHolder is the gateway that a Resetting record has followed last, if the session allows failover.
	lostHolder model.IncarnationID
	// hadTombstone makes a discarded session a tombstone again.
	hadTombstone bool
	// search is nil unless the state is Searching.
	search *search
}

// NewTable returns an empty Table.
func NewTable(config Config) *Table {
	return &Table{Config: config, records: map[Key]*record{}, connections: map[Connection]*record{}, timers: timerwheel.New(timerResolution)}
}

// GetState returns Unknown if key has no record.
func (table *Table) GetState(key Key) State {
	if r := table.records[key]; r != nil {
		return r.state
	}
	return Unknown
}

// GetHolder returns the gateway that a Committed session or a Tombstone follows, and the record's term.
func (table *Table) GetHolder(key Key) (holder model.IncarnationID, term model.Term) {
	if r := table.records[key]; r != nil {
		return r.current.peer, r.Term
	}
	return 0, 0
}

// FindSession returns the session that reserves connection. The owner opens no other one on it, and sends
// no RST for a packet on it.
func (table *Table) FindSession(connection Connection) (key Key, isReserved bool) {
	if r := table.connections[connection]; r != nil {
		return r.Key, true
	}
	return Key{}, false
}

// Hold adds a record for a session that the owner has opened itself.
func (table *Table) Hold(session Session) { table.addRecord(session, Held) }

func (table *Table) addRecord(session Session, state State) *record {
	r := &record{Session: session, table: table, state: state}
	if previous := table.records[session.Key]; previous != nil {
		r.allowsFailover = previous.allowsFailover
		previous.unlist()
	}
	table.records[r.Key] = r
	if r.HasGuest {
		table.connections[r.Connection] = r
	}
	return r
}

// CloseGuest takes the end of a held session's guest leg. Such a session moves without a claim.
func (table *Table) CloseGuest(key Key) {
	if r := table.records[key]; r != nil && r.HasGuest && (r.state == Held || r.state == Frozen) {
		delete(table.connections, r.Connection)
		r.HasGuest, r.claimDeadline = false, 0
		r.confirmTerm()
	}
}

// Release takes the end of a session and its guest leg. It has no effect on one that has moved on.
func (table *Table) Release(key Key) {
	if r := table.records[key]; r != nil && (r.state == Held || r.state == Resetting) {
		r.remove()
	}
}

func (r *record) unlist() {
	delete(r.table.records, r.Key)
	if r.HasGuest {
		delete(r.table.connections, r.Connection)
	}
	r.state = Unknown
}

func (r *record) remove() {
	r.unlist()
	r.reply(r.origin, Message{Kind: KindAbsent})
	r.emit(EventRemoved)
}

func (r *record) emit(event Event) { r.table.Effects.HandleEvent(r.Key, event) }

// enterState starts an exchange with peer.
func (r *record) enterState(state State, peer model.IncarnationID, timeout time.Duration) {
	r.table.lastAttempt++
	r.state, r.current, r.search = state, exchange{peer, r.table.lastAttempt}, nil
	r.scheduleTimer(timeout)
}

func (r *record) scheduleTimer(delay time.Duration) {
	r.due = r.table.Now() + delay
	if r.nextVisit == 0 || r.due < r.nextVisit {
		r.nextVisit = r.table.timers.Schedule(r, r.due)
	}
}

// HandleTimer implements timerwheel.Timer.
func (r *record) HandleTimer() {
	now := r.table.Now()
	if now < r.nextVisit || r.state == Unknown {
		return
	}
	if r.nextVisit = 0; now < r.due {
		r.scheduleTimer(r.due - now)
		return
	}
	switch r.state {
	case Held, Resetting:
		r.repeatClaim()
	case Frozen:
		r.table.Cancel(r.Key)
	case Stored:
		r.repeatMessage(KindStored, repeatInterval)
	case Committed:
		r.repeatMessage(KindCommit, repeatInterval)
	case Tombstone:
		r.repeatMessage(KindInquiry, inquiryInterval)
	case Searching:
		r.continueSearch()
	}
}

func (r *record) repeatMessage(kind MessageKind, interval time.Duration) {
	if r.table.Effects.HasVerdict(r.current.peer) {
		r.handlePeerVerdict()
		return
	}
	r.scheduleTimer(interval)
	r.reply(r.current, Message{Kind: kind})
}

// RunTimers does what is due.
func (table *Table) RunTimers() { table.timers.Advance(table.Now()) }

// GetDeadline returns the time at which RunTimers is due, or zero.
func (table *Table) GetDeadline() time.Duration { return table.timers.GetDeadline() }

// HandleVerdict follows each change of Effects.HasVerdict.
func (table *Table) HandleVerdict(gateway model.IncarnationID) {
	affected := slices.DeleteFunc(slices.Collect(maps.Values(table.records)), func(r *record) bool { return r.current.peer != gateway && r.state != Searching })
	slices.SortFunc(affected, func(left, right *record) int { return cmp.Compare(left.Session.Session, right.Session.Session) })
	for _, r := range affected {
		r.handlePeerVerdict()
	}
}

func (r *record) handlePeerVerdict() {
	switch r.state {
	case Frozen:
		r.table.Cancel(r.Key)
	case Stored:
		r.discard()
	case Committed:
		r.startSearch()
		r.emit(EventAcknowledged)
		r.continueSearch()
	case Tombstone, Searching:
		r.startSearch()
		r.continueSearch()
	}
}
