package conntrack

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/model"
)

// gatewayA has the address of testKey.
const (
	gatewayA model.IncarnationID = 1 + iota
	gatewayB
	gatewayC
	testEpoch    = 5
	testSequence = 1000
)

// fencedTable has the three gateways, and is its own Evidence.
type fencedTable struct {
	Table
	t               *testing.T
	dead, claimants []model.IncarnationID
	// lacksPeers describes an agent that has just started.
	lacksPeers bool
}

func (f *fencedTable) HasVerdict(id model.IncarnationID) bool { return slices.Contains(f.dead, id) }
func (f *fencedTable) IsHeard(id model.IncarnationID) bool    { return id != 0 && !f.HasVerdict(id) }
func (f *fencedTable) IsAddressUnused([4]byte) bool           { return f.HasVerdict(gatewayA) }
func (f *fencedTable) HasCurrentFeed() bool                   { return !f.lacksPeers }

func (f *fencedTable) ListPossibleHolders([4]byte, model.IncarnationID) []model.IncarnationID {
	return f.ListAdopters()
}

func (f *fencedTable) ListAdopters() []model.IncarnationID {
	return slices.DeleteFunc([]model.IncarnationID{gatewayA, gatewayB, gatewayC}, func(id model.IncarnationID) bool { return f.lacksPeers || f.HasVerdict(id) })
}

func (f *fencedTable) ListClaimants(Key) []model.IncarnationID {
	return slices.DeleteFunc(slices.Clone(f.claimants), f.HasVerdict)
}

func newSessionTable(t *testing.T) *fencedTable {
	f := &fencedTable{t: t}
	f.acceptSYN(testSequence)
	return f
}

func newTransferredTable(t *testing.T) *fencedTable {
	f := newSessionTable(t)
	f.expectOutcome(gatewayB, newClaim(2), model.ClaimGranted)
	return f
}

func newClaim(term model.Term) model.SessionClaim {
	return model.SessionClaim{Connection: testKey, Session: 7, Term: term, InitialSequence: testSequence}
}

func (f *fencedTable) acceptSYN(sequence seqnum.Value) {
	f.t.Helper()
	if !f.deliverSegment(gatewayA, header.TCPFlagSyn, sequence) {
		f.t.Fatalf("the SYN %d is refused", sequence)
	}
	f.TrackSYNACK(testKey, sequence+1)
}

func (f *fencedTable) deliverSegment(sender model.IncarnationID, flags header.TCPFlags, sequence seqnum.Value) bool {
	isAdmitted, _ := f.AdmitInbound(testKey, sender, sender != gatewayA, flags, sequence)
	if isAdmitted {
		if f.TrackInbound(testKey, sender, flags); flags == header.TCPFlagSyn {
			f.TrackSYN(testKey, sequence)
		}
	}
	return isAdmitted
}

func (f *fencedTable) expectOutcome(claimant model.IncarnationID, claim model.SessionClaim, expected model.ClaimOutcome) model.ClaimResult {
	f.t.Helper()
	result, _ := f.ApplyClaim(claimant, claim, testEpoch, testEpoch)
	if result.Outcome != expected {
		f.t.Fatalf("the claim of %d has the result %+v, expected outcome %d", claimant, result, expected)
	}
	return result
}

// expectSender checks that only expected, which may be 0, reaches the guest.
func (f *fencedTable) expectSender(expected model.IncarnationID) {
	f.t.Helper()
	for _, sender := range []model.IncarnationID{gatewayA, gatewayB, gatewayC} {
		if isAdmitted, _ := f.AdmitInbound(testKey, sender, sender != gatewayA, ack, 0); isAdmitted != (sender == expected) {
			f.t.Fatalf("isAdmitted is %t for gateway %d, expected the packets of %d alone", isAdmitted, sender, expected)
		}
	}
	if holder, isFenced := f.GetHolder(testKey); isFenced && holder != expected {
		f.t.Fatalf("the guest's packets go to %d, expected %d", holder, expected)
	}
}

// runRounds gives each query of deniers its denial, and returns the last round's queries.
func (f *fencedTable) runRounds(deniers ...model.IncarnationID) (queries []Query) {
	for range 4 {
		f.ListResets(f)
		queries, _ = f.ListQueries(f, true)
		for _, query := range queries {
			if slices.Contains(deniers, query.Gateway) {
				f.ApplyDenial(query)
			}
		}
	}
	return queries
}

func (f *fencedTable) expectReset(expected bool) {
	f.t.Helper()
	if isReset := isAnsweredWithReset(&f.Table); isReset != expected {
		f.t.Fatalf("isReset is %t, expected %t", isReset, expected)
	}
}

func (f *fencedTable) restartWith(encoded []byte) {
	f.Table = Table{}
	if err := f.AddUnverified(slices.Concat(SplitEncoding(encoded))); err != nil {
		f.t.Fatal(err)
	}
}

func TestOnlyAHigherTermChangesTheHolder(t *testing.T) {
	f := newSessionTable(t)
	f.expectSender(gatewayA)
	f.expectOutcome(gatewayB, newClaim(2), model.ClaimGranted)
	f.expectOutcome(gatewayB, newClaim(2), model.ClaimGranted)
	for _, term := range []model.Term{1, 2} {
		if result := f.expectOutcome(gatewayC, newClaim(term), model.ClaimSuperseded); result.Holder != gatewayB || result.Term != 2 {
			t.Fatalf("the refusal is %+v, expected gateway %d at term 2", result, gatewayB)
		}
	}
	f.expectSender(gatewayB)
	f.expectOutcome(gatewayA, newClaim(3), model.ClaimGranted)
	f.expectSender(gatewayA)
}

func TestTermsDoNotWrap(t *testing.T) {
	f := newSessionTable(t)
	f.expectOutcome(gatewayB, newClaim(math.MaxUint32), model.ClaimGranted)
	f.restartWith(f.Encode())
	f.expectOutcome(gatewayC, newClaim(2), model.ClaimSuperseded)
	if next, exists := model.Term(math.MaxUint32).Next(); exists {
		t.Fatalf("the last term is followed by %d", next)
	}
}

func TestClaimNeedsTheRunningEpoch(t *testing.T) {
	f := newSessionTable(t)
	for _, epoch := range []model.Epoch{testEpoch - 1, testEpoch + 1} {
		if result, _ := f.ApplyClaim(gatewayB, newClaim(2), epoch, testEpoch); result.Outcome != model.ClaimNotRunning {
			t.Fatalf("a claim at epoch %d has the result %+v", epoch, result)
		}
	}
	f.expectSender(gatewayA)
}

func TestReusedKeyMixesNoSessions(t *testing.T) {
	f := newTransferredTable(t)
	f.runRounds(gatewayA, gatewayC)
	for _, sequence := range []seqnum.Value{testSequence, 2000} {
		if f.deliverSegment(gatewayA, header.TCPFlagSyn, sequence) {
			t.Fatalf("the SYN %d reaches a connection that another gateway holds", sequence)
		}
	}
	f.runRounds(gatewayA, gatewayB, gatewayC)
	f.acceptSYN(2000)
	// Late packets of the first session do not hide that the guest has accepted the second.
	f.deliverSegment(gatewayA, header.TCPFlagRst, testSequence+1)
	f.deliverSegment(gatewayA, header.TCPFlagSyn, testSequence)
	f.expectOutcome(gatewayB, newClaim(9), model.ClaimEnded)
	f.expectSender(gatewayA)
}

func TestAcceptedSYNRemovesTheFenceFromTheStateFile(t *testing.T) {
	f := newTransferredTable(t)
	saved := f.Encode()
	f.TrackOutbound(testKey, header.TCPFlagRst|ack)
	_, change := f.AdmitInbound(testKey, gatewayA, false, header.TCPFlagSyn, 2000)
	f.expectSender(gatewayA)
	f.restartWith(slices.Concat(saved, change))
	f.expectSender(gatewayA)
}

func TestTermsOfDifferentSessionsAreUnrelated(t *testing.T) {
	f := newSessionTable(t)
	f.expectOutcome(gatewayB, newClaim(9), model.ClaimGranted)
	other := newClaim(10)
	other.Session++
	f.expectOutcome(gatewayC, other, model.ClaimConflict)
	f.restartWith(f.Encode())
	other.Term = 2
	f.expectOutcome(gatewayC, other, model.ClaimGranted)
	f.expectSender(gatewayC)
}

func TestLostRecordAdmitsNoForeignAddress(t *testing.T) {
	f := newTransferredTable(t)
	f.restartWith(nil)
	f.expectSender(gatewayA)
	// A late packet of the first holder creates an entry, and then that gateway retires.
	f.deliverSegment(gatewayA, ack, 0)
	f.dead = append(f.dead, gatewayA)
	f.runRounds(gatewayC)
	f.expectReset(false)
	f.expectOutcome(gatewayB, newClaim(2), model.ClaimGranted)
	f.expectSender(gatewayB)
}

func TestUnverifiedFenceRoutesAndResetsNothing(t *testing.T) {
	f := newTransferredTable(t)
	f.restartWith(f.Encode())
	f.lacksPeers = true
	f.runRounds()
	f.expectSender(0)
	f.lacksPeers, f.dead = false, []model.IncarnationID{gatewayA, gatewayB}
	f.runRounds()
	f.expectReset(false)
	f.expectOutcome(gatewayC, newClaim(3), model.ClaimGranted)
	f.runRounds()
	f.expectReset(false)
	f.expectSender(gatewayC)
}

func TestVerdictCountsOnlyForTheHolder(t *testing.T) {
	f := newTransferredTable(t)
	handoff := slices.Concat(SplitEncoding(f.Encode()))
	if f.Table = (Table{}); f.Decode(handoff) != nil {
		t.Fatalf("the handoff %x is refused", handoff)
	}
	f.dead = append(f.dead, gatewayA)
	f.runRounds()
	f.expectReset(false)
	f.dead = append(f.dead, gatewayB)
	f.runRounds()
	f.expectReset(true)
	f.expectOutcome(gatewayC, newClaim(3), model.ClaimEnded)
}

func TestStaleFenceHidesNoCrash(t *testing.T) {
	f := newTransferredTable(t)
	// The file names B, which is alive and has transferred the session to C.
	f.restartWith(f.Encode())
	f.dead = []model.IncarnationID{gatewayA, gatewayC}
	f.runRounds(gatewayB)
	f.expectReset(true)
}

func TestTombstoneCanResetForACrashedHolder(t *testing.T) {
	f := newSessionTable(t)
	f.restartWith(f.Encode())
	f.dead = []model.IncarnationID{gatewayB}
	f.runRounds()
	f.expectOutcome(gatewayA, newClaim(3), model.ClaimGranted)
	if !f.deliverSegment(gatewayA, header.TCPFlagRst, 0) {
		t.Fatal("the tombstone's RST is refused")
	}
}

func TestDenialsPrecedingAVerdictDoNotCount(t *testing.T) {
	f := newSessionTable(t)
	f.restartWith(f.Encode())
	f.dead = []model.IncarnationID{gatewayA}
	earlier := f.runRounds()[1]
	f.runRounds(gatewayC)
	// B transfers the session to C and dies. A duplicate of C's denial follows.
	f.dead = append(f.dead, gatewayB)
	f.runRounds()
	f.ApplyDenial(earlier)
	f.runRounds()
	f.expectReset(false)
	f.runRounds(gatewayC)
	f.expectReset(true)
}

func TestOnlyClaimantsDelayTheResetOfAFullHistory(t *testing.T) {
	f := newSessionTable(t)
	f.dead, f.claimants = []model.IncarnationID{gatewayA}, []model.IncarnationID{gatewayB}
	f.runRounds()
	f.expectReset(false)
	f.runRounds(gatewayB)
	f.expectReset(true)
}

func TestLateListKeepsNewerRecords(t *testing.T) {
	f := newTransferredTable(t)
	earlier := f.Encode()
	f.expectOutcome(gatewayC, newClaim(3), model.ClaimGranted)
	later := f.Encode()
	_ = f.AddUnverified(earlier)
	f.expectSender(gatewayC)
	f.restartWith(slices.Concat(later, earlier))
	f.expectOutcome(gatewayB, newClaim(2), model.ClaimSuperseded)
	f = newSessionTable(t)
	_ = f.AddUnverified(later)
	f.expectSender(gatewayA)
}

func TestSweepRemovesTheFenceOfAClosedConnection(t *testing.T) {
	f := newTransferredTable(t)
	f.deliverSegment(gatewayB, header.TCPFlagRst, 0)
	for range 3 {
		f.Sweep()
	}
	if f.HasFences() {
		t.Fatal("the fence remains after three sweeps")
	}
}

func FuzzSplitEncoding(f *testing.F) {
	f.Add(AppendConnection(appendFence(AppendConnection(nil, testKey, gatewayA), testKey, fence{holder: gatewayB, term: 2}), testKey, gatewayB))
	f.Add(appendFence(nil, testKey, fence{term: 2})[:RecordSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		connections, fences := SplitEncoding(bytes.Clone(data))
		var whole, first, second Table
		if len(connections)+len(fences) != len(data) || len(fences)%FenceSize != 0 {
			t.Fatalf("%x is split into %x and %x", data, connections, fences)
		}
		if whole.Decode(data) == nil && (first.Decode(connections) != nil || second.Decode(fences) != nil || first.HasFences() || len(second.fences) != len(whole.fences)) {
			t.Fatalf("the parts of %x decode to other fences", data)
		}
	})
}
