package transfer

import (
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// test/deterministic runs random sequences against the agents' tables. These are the known dangerous ones.

const claimTimeout = time.Minute

var testKey = Key{Connection{ConnectionKey: model.ConnectionKey{Gateway: [4]byte{3: 1}, GatewayPort: 2000}}, 7}

type envelope struct {
	sender, receiver *gateway
	message          Message
}

// fleet has three gateways. The first has opened the session.
type fleet struct {
	t       *testing.T
	now     time.Duration
	a, b, c *gateway
	queue   []envelope
	isLost  func(envelope) bool
}

type gateway struct {
	*Table
	fleet  *fleet
	id     model.IncarnationID
	isDead bool
	claims []model.SessionClaim
	events []Event
}

func newFleet(t *testing.T, term model.Term) *fleet {
	f := &fleet{t: t, now: time.Second, isLost: func(envelope) bool { return false }}
	for index, field := range []**gateway{&f.a, &f.b, &f.c} {
		g := &gateway{fleet: f, id: model.IncarnationID(index + 1)}
		g.Table, *field = NewTable(Config{Effects: g, Address: [4]byte{3: byte(g.id)}, Now: func() time.Duration { return f.now }, ClaimTimeout: claimTimeout}), g
	}
	f.a.Hold(Session{Key: testKey, Term: term, HasGuest: true})
	return f
}

func (f *fleet) listLive() []*gateway {
	return slices.DeleteFunc([]*gateway{f.a, f.b, f.c}, func(g *gateway) bool { return g.isDead })
}

func (g *gateway) Send(peer model.IncarnationID, message Message) {
	f := g.fleet
	f.queue = append(f.queue, envelope{g, []*gateway{f.a, f.b, f.c}[peer-1], message})
}
func (g *gateway) SendClaim(_ model.VMID, claim model.SessionClaim) {
	g.claims = append(g.claims, claim)
}
func (g *gateway) HandleEvent(_ Key, event Event) { g.events = append(g.events, event) }
func (*gateway) HasLeg(Connection) bool           { return false }
func (g *gateway) HasVerdict(id model.IncarnationID) bool {
	return id != g.id && !slices.Contains(g.ListAdopters(), id)
}

func (g *gateway) ListAdopters() (adopters []model.IncarnationID) {
	for _, other := range g.fleet.listLive() {
		if other != g {
			adopters = append(adopters, other.id)
		}
	}
	return adopters
}

func (f *fleet) runFor(duration time.Duration) {
	for end := f.now + duration; ; f.now += timerResolution {
		for _, g := range f.listLive() {
			g.RunTimers()
		}
		for ; len(f.queue) > 0; f.queue = f.queue[1:] {
			if sent := f.queue[0]; !sent.receiver.isDead && !f.isLost(sent) {
				sent.receiver.HandleMessage(sent.sender.id, sent.message)
			}
		}
		if f.now >= end {
			return
		}
	}
}

func (f *fleet) startTransfer(holder, successor *gateway) {
	attempt, term, _ := holder.Freeze(testKey, successor.id)
	successor.Store(holder.id, attempt, Session{Key: testKey, Term: term, HasGuest: true}, func() bool { return true })
	f.runFor(0)
}

func (f *fleet) answerClaim(claimant *gateway, result model.ClaimResult) {
	result.Claim = claimant.claims[len(claimant.claims)-1]
	claimant.HandleClaimResult(testKey.VM, result)
	f.runFor(0)
}

func (f *fleet) completeTransfer(holder, successor *gateway) {
	f.startTransfer(holder, successor)
	f.answerClaim(successor, model.ClaimResult{Outcome: model.ClaimGranted})
}

func (f *fleet) killGateway(dead *gateway) {
	dead.isDead = true
	for _, g := range f.listLive() {
		g.HandleVerdict(dead.id)
	}
	f.runFor(0)
}

func (f *fleet) loseKind(kind MessageKind) {
	f.isLost = func(sent envelope) bool { return sent.message.Kind == kind }
}

// expectStates takes one state for each live gateway.
func (f *fleet) expectStates(expected ...State) {
	f.t.Helper()
	var states []State
	for _, g := range f.listLive() {
		states = append(states, g.GetState(testKey))
	}
	if !slices.Equal(states, expected) {
		f.t.Fatalf("the states are %v, expected %v", states, expected)
	}
}

func TestLostAnswerKeepsTheSessionWithoutAClaim(t *testing.T) {
	f := newFleet(t, model.FirstTerm)
	f.isLost = func(envelope) bool { return true }
	f.startTransfer(f.a, f.b)
	f.runFor(5 * time.Second)
	f.expectStates(Held, Stored, Unknown)
	f.loseKind(0)
	f.runFor(time.Second)
	f.expectStates(Held, Unknown, Unknown)
	if len(f.a.claims)+len(f.b.claims) > 0 {
		t.Errorf("the claims are %v and %v, expected none", f.a.claims, f.b.claims)
	}
}

func TestCommitIsRepeatedUntilTheGrant(t *testing.T) {
	f := newFleet(t, model.FirstTerm)
	f.loseKind(KindCommit)
	f.startTransfer(f.a, f.b)
	f.a.Cancel(testKey)
	f.runFor(time.Hour)
	f.expectStates(Committed, Stored, Unknown)
	for _, g := range []*gateway{f.a, f.b} {
		if answer, _ := g.AnswerQuery(testKey.Connection); answer != AnswerNone {
			t.Errorf("gateway %d answers a query with %d, expected silence", g.id, answer)
		}
	}
	f.loseKind(KindHeld)
	f.runFor(time.Second)
	f.expectStates(Committed, Held, Unknown)
	f.answerClaim(f.b, model.ClaimResult{Outcome: model.ClaimGranted})
	f.loseKind(0)
	f.runFor(time.Second)
	f.expectStates(Tombstone, Held, Unknown)
	f.b.Release(testKey)
	f.runFor(0)
	f.expectStates(Unknown, Unknown, Unknown)
}

func TestVerdictsEndAnUndecidedTransfer(t *testing.T) {
	f := newFleet(t, model.FirstTerm)
	f.loseKind(KindStored)
	f.startTransfer(f.a, f.b)
	f.killGateway(f.b)
	f.expectStates(Held, Unknown)
	f.startTransfer(f.a, f.c)
	f.killGateway(f.a)
	f.expectStates(Unknown)
}

func TestHolderClaimsAtEachLocation(t *testing.T) {
	f := newFleet(t, model.FirstTerm)
	f.completeTransfer(f.a, f.b)
	f.b.claims, f.b.events = nil, nil
	f.b.Reclaim(testKey)
	f.answerClaim(f.b, model.ClaimResult{Outcome: model.ClaimGranted, WasHolder: true})
	if f.runFor(2 * claimTimeout); len(f.b.claims) != 1 || len(f.b.events) != 0 {
		t.Fatalf("after a handoff, the claims are %v and the events %v, expected one and none", f.b.claims, f.b.events)
	}
	f.b.Reclaim(testKey)
	f.answerClaim(f.b, model.ClaimResult{Outcome: model.ClaimNotRunning})
	f.runFor(time.Second)
	f.answerClaim(f.b, model.ClaimResult{Outcome: model.ClaimGranted, WasHolder: true})
	f.b.Reclaim(testKey)
	if f.runFor(2 * claimTimeout); !slices.Equal(f.b.events, []Event{EventGranted, EventClaimTimeout}) {
		t.Errorf("the events are %v, expected a grant after the repetitions, and a timeout", f.b.events)
	}
}

func TestTombstoneFollowsTheSessionAndResetsItsOrphan(t *testing.T) {
	f := newFleet(t, model.FirstTerm)
	f.completeTransfer(f.a, f.b)
	f.completeTransfer(f.b, f.c)
	f.killGateway(f.b)
	f.expectStates(Tombstone, Held)
	f.killGateway(f.c)
	f.expectStates(Resetting)
	f.answerClaim(f.a, model.ClaimResult{Outcome: model.ClaimSuperseded, Holder: f.c.id, Term: 9})
	if terms := [2]model.Term{f.a.claims[0].Term, f.a.claims[1].Term}; terms != [2]model.Term{4, 10} {
		t.Errorf("the tombstone claims the terms %v, expected 4 and 10", terms)
	}
}

func TestOnlyTheFirstGatewayResetsWhileItLives(t *testing.T) {
	f := newFleet(t, model.FirstTerm)
	f.completeTransfer(f.a, f.b)
	f.completeTransfer(f.b, f.c)
	f.killGateway(f.c)
	f.runFor(time.Second)
	f.expectStates(Resetting, Searching)
	f.killGateway(f.a)
	f.expectStates(Resetting)
}

func TestSessionReturnsToItsFirstGateway(t *testing.T) {
	f := newFleet(t, model.FirstTerm)
	f.startTransfer(f.a, f.b)
	f.completeTransfer(f.b, f.a)
	f.expectStates(Held, Tombstone, Unknown)
	if expected := []Event{EventCommitted, EventAcknowledged, EventAdopted, EventGranted}; !slices.Equal(f.a.events, expected) || f.a.claims[0].Term != 3 {
		t.Errorf("the events are %v and the claims %v, expected %v and term 3", f.a.events, f.a.claims, expected)
	}
}

func TestSessionWithoutAGuestMovesWithoutAClaim(t *testing.T) {
	f := newFleet(t, model.FirstTerm)
	f.a.CloseGuest(testKey)
	attempt, term, _ := f.a.Freeze(testKey, f.b.id)
	f.b.Store(f.a.id, attempt, Session{Key: testKey, Term: term}, func() bool { return true })
	f.runFor(0)
	f.expectStates(Tombstone, Held, Unknown)
	if _, isReserved := f.a.FindSession(testKey.Connection); isReserved || len(f.b.claims) > 0 {
		t.Errorf("isReserved is %t and the claims are %v, expected a free port and none", isReserved, f.b.claims)
	}
}

func TestLastTermStays(t *testing.T) {
	f := newFleet(t, math.MaxUint32-1)
	f.completeTransfer(f.a, f.b)
	if _, _, isFrozen := f.b.Freeze(testKey, f.c.id); isFrozen {
		t.Error("a session with the last term is frozen, expected it to stay")
	}
}

func FuzzDecodeMessage(f *testing.F) {
	seed, _ := proto.Marshal(Message{Kind: KindMoved, Key: testKey, Attempt: 1, Holder: 2, Term: 3}.Encode())
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded := &ovgatev1.TransferMessage{}
		if proto.Unmarshal(data, encoded) != nil {
			return
		}
		key, err := DecodeKey(encoded.Key)
		if err != nil {
			return
		}
		message := DecodeMessage(key, encoded.GetStep())
		again := message.Encode()
		if key, err := DecodeKey(again.Key); err != nil || DecodeMessage(key, again.GetStep()) != message {
			t.Errorf("%+v is encoded as %v, with error %v", message, again, err)
		}
	})
}
