package conntrack

import (
	"slices"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/host/datapath/replay"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// liveHolderEvidence has no verdict.
type liveHolderEvidence struct{ abandonedEvidence }

func (liveHolderEvidence) HasVerdict(model.IncarnationID) bool { return false }

// trackMarkedAck takes an ACK of the holder for the guest's bytes before 1100, less lag.
func (table *failoverTable) trackMarkedAck(lag uint32) {
	segment := &replay.Segment{Acknowledgment: seqnum.Value(1100 - lag), Flags: header.TCPFlagAck}
	table.TrackGatewayReplay(table.query.Connection, segment, tunnel.NewReplayMark(1000-lag))
}

// answerQueries claims the session if the holder is asked about it, and reports whether it was.
func (table *failoverTable) answerQueries() (wasAsked bool) {
	queries, _ := table.ListQueries(liveHolderEvidence{}, true)
	if len(queries) != 1 || queries[0].Gateway != lostHolder || !slices.Equal(queries[0].Connections, []Key{table.query.Connection}) {
		return false
	}
	claim := table.claim
	claim.Progress = &model.Progress{Received: 1100}
	table.ApplyClaim(lostHolder, claim, failoverEpoch, failoverEpoch)
	return true
}

func TestLateSegmentAsksTheHolderForAClaim(t *testing.T) {
	const lateLag = replay.MaxSize + 1
	for name, lags := range map[string][]uint32{
		"idle":           {lateLag},
		"active":         {lateLag, 0},
		"two_duplicates": {lateLag, 0, lateLag},
	} {
		table := newFailoverTable()
		table.query.Position = 1100
		for _, lag := range lags {
			table.trackMarkedAck(lag)
		}
		if outcome := table.queryRecord().Outcome; outcome != model.FailoverNoRecord {
			t.Errorf("%s: the outcome before the claim is %d, expected %d", name, outcome, model.FailoverNoRecord)
		}
		table.ListQueries(liveHolderEvidence{}, false) // The first query is lost.
		if !table.answerQueries() {
			t.Errorf("%s: the holder has no query, expected one", name)
		}
		if result := table.queryRecord(); result.Outcome != model.FailoverAvailable || result.Progress.Received != 1100 {
			t.Errorf("%s: the result after the claim is %+v, expected a record that has received 1100", name, result)
		}
		if table.trackMarkedAck(replay.MaxSize); table.answerQueries() {
			t.Errorf("%s: the holder has a query after a segment of the record, expected none", name)
		}
	}
}
