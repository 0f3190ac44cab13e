package conntrack

import (
	"testing"

	"github.com/ovgate/ovgate/internal/host/datapath/replay"
	"github.com/ovgate/ovgate/internal/model"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// The session has moved during the pause. The destination has only the offer's connections, since the source sends no replay records.
func TestKnownBugDestinationWithoutTheSourcesRecordsRefusesAMovedSession(t *testing.T) {
	for _, hasCrashed := range []bool{false, true} {
		source, destination := newFailoverTable(), &failoverTable{}
		if err := destination.AddUnverified(source.Encode()); err != nil {
			t.Fatal(err)
		}
		if hasCrashed {
			destination.dead = source.dead
		}
		claim := source.claim
		claim.Term, claim.Predecessor = claim.Term+1, lostHolder
		result, _ := destination.ApplyClaim(firstSuccessor, claim.ApplyVerdicts(destination.hasVerdict), failoverEpoch, failoverEpoch)
		if (result.Outcome == model.ClaimFenceLost) != hasCrashed {
			t.Errorf("the outcome is %v while hasCrashed is %t, expected ClaimFenceLost only after the crash; if the bug is fixed, update the known issues", result.Outcome, hasCrashed)
		}
	}
}

// The client has read nothing from 1000 on.
func TestKnownBugLateSegmentDiscardsUnconfirmedBytes(t *testing.T) {
	table := newFailoverTable()
	table.trackMarkedAck(replay.MaxSize + 1)
	table.answerQueries()
	if outcome := table.queryRecord().Outcome; outcome != model.FailoverDataLost {
		t.Errorf("the outcome is %d, expected %d; if the bug is fixed, update the known issues", outcome, model.FailoverDataLost)
	}
}
