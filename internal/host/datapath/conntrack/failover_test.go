package conntrack

import (
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/host/datapath/replay"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

const (
	lostHolder, firstSuccessor, secondSuccessor model.IncarnationID = 101, 102, 103

	failoverEpoch model.Epoch = 3
)

// failoverTable has one session, whose holder has acknowledged the guest's bytes from 1000 to 1100.
type failoverTable struct {
	Table
	claim model.SessionClaim
	query model.FailoverQuery
	dead  []model.IncarnationID
}

func newFailoverTable() *failoverTable {
	key := Key{Gateway: [4]byte{198, 19, 240, 1}, GatewayPort: 5000, GuestPort: 22}
	table := &failoverTable{
		claim: model.SessionClaim{Connection: key, Session: 7, Term: model.FirstTerm, InitialSequence: 9, Progress: &model.Progress{Received: 1000}},
		query: model.FailoverQuery{Connection: key, Session: 7, LostHolder: lostHolder, Position: 1000},
		dead:  []model.IncarnationID{lostHolder},
	}
	table.ApplyClaim(lostHolder, table.claim, failoverEpoch, failoverEpoch)
	table.TrackGuestReplay(key, &replay.Segment{Sequence: 1000, Flags: header.TCPFlagAck, Payload: make([]byte, 100)}, replay.MaxSize)
	table.TrackGatewayReplay(key, &replay.Segment{Acknowledgment: 1100, Flags: header.TCPFlagAck}, tunnel.NewReplayMark(1000))
	return table
}

func (table *failoverTable) hasVerdict(gateway model.IncarnationID) bool {
	return slices.Contains(table.dead, gateway)
}

func (table *failoverTable) queryRecord() model.FailoverResult {
	return table.QueryFailover(table.query, failoverEpoch, failoverEpoch, table.hasVerdict)
}

func (table *failoverTable) commitRecord(claimant model.IncarnationID, record model.FailoverResult, epoch model.Epoch) model.FailoverOutcome {
	commit := model.FailoverCommit{PreviousTerm: record.Term, Term: record.Term + 1, Progress: record.Progress}
	result, _ := table.CommitFailover(claimant, table.query, commit, epoch, failoverEpoch, table.hasVerdict)
	return result.Outcome
}

func TestFailoverQueryOutcomes(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*failoverTable)
		expected model.FailoverOutcome
	}{
		"dead_holder":   {func(*failoverTable) {}, model.FailoverAvailable},
		"live_holder":   {func(table *failoverTable) { table.dead = nil }, model.FailoverHeld},
		"other_session": {func(table *failoverTable) { table.query.Session++ }, model.FailoverNoRecord},
		"discarded_bytes": {func(table *failoverTable) {
			table.TrackGatewayReplay(table.query.Connection, &replay.Segment{Acknowledgment: 1100, Flags: header.TCPFlagAck}, tunnel.NewReplayMark(1008))
		}, model.FailoverDataLost},
		"holders_reset": {func(table *failoverTable) {
			table.TrackGatewayReplay(table.query.Connection, &replay.Segment{Flags: header.TCPFlagRst}, 0)
		}, model.FailoverNoRecord},
		"claim_of_an_aborted_leg": {func(table *failoverTable) {
			table.ApplyClaim(lostHolder, table.claim.GetIdentity(), failoverEpoch, failoverEpoch)
		}, model.FailoverNoRecord},
		"handoff": {func(table *failoverTable) {
			connections, records := table.Encode(), table.EncodeReplays(time.Second)
			table.Table = Table{}
			_ = table.Decode(connections)
			table.DecodeReplays(records, time.Second)
		}, model.FailoverAvailable},
		"state_file": {func(table *failoverTable) {
			connections := table.Encode()
			table.Table = Table{}
			_ = table.AddUnverified(connections)
			table.TrackGatewayReplay(table.query.Connection, &replay.Segment{Acknowledgment: 1000, Flags: header.TCPFlagAck}, tunnel.NewReplayMark(1000))
		}, model.FailoverNoRecord},
		"before_the_timeout": {func(table *failoverTable) {
			table.ExpireFailovers(table.hasVerdict, time.Second)
			table.ExpireFailovers(table.hasVerdict, model.FailoverTimeout)
		}, model.FailoverAvailable},
		"timeout": {func(table *failoverTable) {
			table.ExpireFailovers(table.hasVerdict, time.Second)
			table.ExpireFailovers(table.hasVerdict, time.Second+model.FailoverTimeout)
		}, model.FailoverNoRecord},
	} {
		table := newFailoverTable()
		if test.change(table); table.queryRecord().Outcome != test.expected {
			t.Errorf("%s: the outcome is %d, expected %d", name, table.queryRecord().Outcome, test.expected)
		}
	}
}

func TestOneSuccessorGetsEachTerm(t *testing.T) {
	table := newFailoverTable()
	requireOutcome := func(step string, outcome, expected model.FailoverOutcome) {
		t.Helper()
		if outcome != expected {
			t.Fatalf("%s: the outcome is %d, expected %d", step, outcome, expected)
		}
	}
	early := table.queryRecord()
	table.TrackGatewayReplay(table.query.Connection, &replay.Segment{Acknowledgment: 1100, Flags: header.TCPFlagAck, Payload: []byte{1}}, 0)
	requireOutcome("after a further packet", table.commitRecord(firstSuccessor, early, failoverEpoch), model.FailoverOutdated)
	record := table.queryRecord()
	requireOutcome("before a migration", table.commitRecord(firstSuccessor, record, failoverEpoch-1), model.FailoverNotRunning)
	requireOutcome("first", table.commitRecord(firstSuccessor, record, failoverEpoch), model.FailoverGranted)
	requireOutcome("repeated", table.commitRecord(firstSuccessor, record, failoverEpoch), model.FailoverGranted)
	requireOutcome("second", table.commitRecord(secondSuccessor, record, failoverEpoch), model.FailoverHeld)
	table.dead = append(table.dead, firstSuccessor)
	requireOutcome("after the winner's death", table.commitRecord(secondSuccessor, record, failoverEpoch), model.FailoverOutdated)
	if isAdmitted, _ := table.AdmitInbound(table.query.Connection, lostHolder, false, header.TCPFlagAck, 10); isAdmitted {
		t.Error("the guest receives the lost holder's packet")
	}
}

func TestGrantRestartsTheFailoverTimeout(t *testing.T) {
	table := newFailoverTable()
	table.ExpireFailovers(table.hasVerdict, time.Second)
	table.commitRecord(firstSuccessor, table.queryRecord(), failoverEpoch)
	table.dead = append(table.dead, firstSuccessor)
	table.ExpireFailovers(table.hasVerdict, time.Second+model.FailoverTimeout)
	if outcome := table.queryRecord().Outcome; outcome != model.FailoverAvailable {
		t.Errorf("the outcome is %d, expected %d", outcome, model.FailoverAvailable)
	}
}

// A gateway reads the record, its tombstone resets the guest at the record's expiry, and it then commits the term of that reset.
func TestGrantOfAResetIsNoGrantOfAFailover(t *testing.T) {
	table := newFailoverTable()
	record := table.queryRecord()
	table.ExpireFailovers(table.hasVerdict, time.Second)
	table.ExpireFailovers(table.hasVerdict, time.Second+model.FailoverTimeout)
	table.claim.Term, table.claim.IsOrphan, table.claim.Progress = record.Term+1, true, nil
	if result, _ := table.ApplyClaim(firstSuccessor, table.claim, failoverEpoch, failoverEpoch); result.Outcome != model.ClaimGranted {
		t.Fatalf("the outcome of the tombstone's claim is %d, expected %d", result.Outcome, model.ClaimGranted)
	}
	if outcome := table.commitRecord(firstSuccessor, record, failoverEpoch); outcome != model.FailoverNoRecord {
		t.Errorf("the outcome of the commit is %d, expected %d", outcome, model.FailoverNoRecord)
	}
}

// The state file predates the grant of a failover, so the restarted agent must not grant the lost holder's transfer.
func TestClaimAfterAFailoverNeedsAVerifiedFence(t *testing.T) {
	table := newFailoverTable()
	connections := table.Encode()
	table.commitRecord(firstSuccessor, table.queryRecord(), failoverEpoch)
	table.Table = Table{}
	if err := table.AddUnverified(connections); err != nil {
		t.Fatal(err)
	}
	table.claim.Term, table.claim.NeedsFence = model.FirstTerm+1, true
	if result, _ := table.ApplyClaim(secondSuccessor, table.claim, failoverEpoch, failoverEpoch); result.Outcome != model.ClaimFenceLost {
		t.Errorf("the outcome is %d, expected %d", result.Outcome, model.ClaimFenceLost)
	}
}

func TestFullReplayBudgetTrimsTheLargestRecord(t *testing.T) {
	table, payload := newFailoverTable(), make([]byte, 32<<10)
	appendBytes := func(key Key, size int) {
		for ; size > 0; size -= len(payload) {
			start, data := seqnum.Value(table.replays[key].GetProgress().Received), payload[:min(size, len(payload))]
			table.TrackGuestReplay(key, &replay.Segment{Sequence: start, Flags: header.TCPFlagAck, Payload: data}, 1<<30)
			table.TrackGatewayReplay(key, &replay.Segment{Acknowledgment: start.Add(seqnum.Size(len(data))), Flags: header.TCPFlagAck}, 0)
		}
	}
	var unread []Key
	for index, size := range []int{15 << 20, 19 << 20, 15 << 20, 15<<20 - 100} {
		claim := table.claim
		claim.Connection.GatewayPort, claim.Session = uint16(index), model.SessionID(100+index)
		table.ApplyClaim(lostHolder, claim, failoverEpoch, failoverEpoch)
		appendBytes(claim.Connection, size)
		unread = append(unread, claim.Connection)
	}
	appendBytes(table.query.Connection, 1<<20)
	if result := table.queryRecord(); result.Outcome != model.FailoverAvailable || result.Size != 1<<20+100 || table.GetReplaySize() > maxReplaySize {
		t.Errorf("the result is %+v with %d bytes in all records, expected the small record's bytes within the budget", result, table.GetReplaySize())
	}
	for index, key := range unread {
		if _, _, isCovered := table.replays[key].FindBytes(1000); isCovered != (index != 1) {
			t.Errorf("isCovered is %t for record %d, expected only record 1 to lose bytes", isCovered, index)
		}
	}
}

// docs/known-issues.md has this bug, so the late successor is expected to supersede the gateway that has recovered the session.
func TestKnownBugAgentWithoutRecordAndVerdictGrantsALateSuccessor(t *testing.T) {
	recovered := newFailoverTable()
	recovered.commitRecord(firstSuccessor, recovered.queryRecord(), failoverEpoch)
	next, claim := &failoverTable{}, recovered.claim
	claim.Term++
	late := claim
	late.Predecessor = lostHolder
	next.ApplyClaim(secondSuccessor, late.ApplyVerdicts(next.hasVerdict), failoverEpoch, failoverEpoch)
	if result, _ := next.ApplyClaim(firstSuccessor, claim, failoverEpoch, failoverEpoch); result.Outcome != model.ClaimSuperseded {
		t.Errorf("the outcome is %v, expected ClaimSuperseded; if the bug is fixed, update the known issues", result.Outcome)
	}
}
