package conntrack

import (
	"bytes"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/host/datapath/replay"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// migrateWithoutHandoff leaves the Table with a QEMU offer's connections, and returns the source's final records.
func (table *failoverTable) migrateWithoutHandoff() (final []byte) {
	connections, final := table.Encode(), table.EncodeFinalReplays(time.Second)
	table.Table = Table{}
	_ = table.AddUnverified(connections)
	table.AwaitReplays()
	return final
}

func (table *failoverTable) claimAt(holder model.IncarnationID, received uint32) {
	table.claim.Progress = &model.Progress{Received: received}
	table.ApplyClaim(holder, table.claim, failoverEpoch, failoverEpoch)
}

func (table *failoverTable) acknowledgeBytes(acknowledgment, confirmed uint32) {
	table.TrackGatewayReplay(table.query.Connection, &replay.Segment{Acknowledgment: seqnum.Value(acknowledgment), Flags: header.TCPFlagAck}, tunnel.NewReplayMark(confirmed))
}

func (table *failoverTable) sendGuestBytes(sequence seqnum.Value) {
	table.TrackGuestReplay(table.query.Connection, &replay.Segment{Sequence: sequence, Flags: header.TCPFlagAck, Payload: bytes.Repeat([]byte{1}, 100)}, replay.MaxSize)
}

func TestFinalRecordsJoinTheDestinationsTable(t *testing.T) {
	for name, test := range map[string]struct {
		beforeArrival func(*failoverTable)
		expected      model.FailoverOutcome
		expectedSize  int
	}{
		"dead_holder": {func(*failoverTable) {}, model.FailoverAvailable, 100},
		"later_bytes": {func(table *failoverTable) {
			table.claimAt(lostHolder, 1100)
			table.sendGuestBytes(1100)
			table.acknowledgeBytes(1200, 1000)
		}, model.FailoverAvailable, 200},
		"confirmed_bytes": {func(table *failoverTable) {
			table.claimAt(lostHolder, 1100)
			table.acknowledgeBytes(1100, 1008)
		}, model.FailoverDataLost, 0},
		"wrapped_numbers": {func(table *failoverTable) {
			table.claimAt(lostHolder, 1100)
			for index := range uint32(256) {
				received := 1100 + (index+1)<<24
				table.acknowledgeBytes(received, received-100)
			}
		}, model.FailoverDataLost, 0},
		"later_term": {func(table *failoverTable) {
			table.claim.Term++
			table.claimAt(firstSuccessor, 1100)
		}, model.FailoverHeld, 0},
		"claim_of_an_aborted_leg": {func(table *failoverTable) {
			table.ApplyClaim(lostHolder, table.claim.GetIdentity(), failoverEpoch, failoverEpoch)
		}, model.FailoverNoRecord, 0},
		"ended_session": {func(table *failoverTable) { table.ApplyReplayNotice(lostHolder, table.claim, true) }, model.FailoverNoRecord, 0},
	} {
		table := newFailoverTable()
		final := table.migrateWithoutHandoff()
		test.beforeArrival(table)
		if outcome := table.queryRecord().Outcome; outcome == model.FailoverNoRecord || outcome == model.FailoverDataLost {
			t.Errorf("%s: the outcome before the records' arrival is %d, expected no final one", name, outcome)
		}
		rest := table.AddFinalReplays(final[:len(final)/2], replay.MaxSize, time.Second)
		table.AddFinalReplays(append(bytes.Clone(rest), final[len(final)/2:]...), replay.MaxSize, time.Second)
		table.EndReplayWait()
		result := table.queryRecord()
		if result.Outcome != test.expected || result.Size != test.expectedSize {
			t.Errorf("%s: the result is %+v, expected outcome %d and %d bytes", name, result, test.expected, test.expectedSize)
		} else if expected := append(make([]byte, 100), bytes.Repeat([]byte{1}, 100)...)[:result.Size]; result.Size > 0 && !bytes.Equal(table.ReadReplay(table.query, 1000), expected) {
			t.Errorf("%s: the record has wrong bytes", name)
		}
	}
}

// A copy of the guest has sent other bytes from 1100 on, before this one continued.
func TestFinalRecordServesNoClientWithLaterBytes(t *testing.T) {
	table := newFailoverTable()
	table.AddFinalReplays(table.migrateWithoutHandoff(), replay.MaxSize, time.Second)
	table.EndReplayWait()
	table.sendGuestBytes(1100)
	if result := table.queryRecord(); result.Outcome != model.FailoverAvailable || result.Size != 100 {
		t.Errorf("the result for a client without later bytes is %+v, expected 100 bytes", result)
	}
	table.query.Position = 1101
	if outcome := table.queryRecord().Outcome; outcome != model.FailoverDataLost {
		t.Errorf("the outcome is %d, expected %d", outcome, model.FailoverDataLost)
	}
}

func TestOnlyAnExpectedRecordPostponesAReset(t *testing.T) {
	for _, allowsFailover := range []bool{false, true} {
		table := newFailoverTable()
		if !allowsFailover {
			table.removeReplay(table.query.Connection)
		}
		table.migrateWithoutHandoff()
		countTickles := func() (count int) {
			for range 3 {
				tickles, _ := table.ListResets(abandonedEvidence{})
				table.ListQueries(abandonedEvidence{}, true)
				count += len(tickles)
			}
			return count
		}
		if count := countTickles(); (count == 0) != allowsFailover {
			t.Errorf("a connection that allows failover (%t) has had %d tickles during the wait", allowsFailover, count)
		}
		if table.EndReplayWait(); countTickles() == 0 {
			t.Errorf("a connection that allows failover (%t) has had no tickle after the wait", allowsFailover)
		}
	}
}

// abandonedEvidence has a verdict on every gateway.
type abandonedEvidence struct{}

func (abandonedEvidence) ListAdopters() []model.IncarnationID     { return nil }
func (abandonedEvidence) ListClaimants(Key) []model.IncarnationID { return nil }
func (abandonedEvidence) HasCurrentFeed() bool                    { return true }
func (abandonedEvidence) HasVerdict(model.IncarnationID) bool     { return true }
func (abandonedEvidence) IsHeard(model.IncarnationID) bool        { return false }
func (abandonedEvidence) IsAddressUnused([4]byte) bool            { return true }
func (abandonedEvidence) ListPossibleHolders([4]byte, model.IncarnationID) []model.IncarnationID {
	return nil
}
