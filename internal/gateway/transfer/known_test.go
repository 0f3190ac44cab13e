package transfer

import (
	"testing"

	"github.com/ovgate/ovgate/internal/model"
)

// docs/known-issues.md has this bug, so the successor is expected to claim the connection for a reset.
func TestKnownBugSuccessorWithoutTheAgentsAnswerResetsTheSession(t *testing.T) {
	f := newFleet(t, model.FirstTerm)
	f.killGateway(f.a)
	f.b.StoreRecovered(Session{Key: testKey, Term: model.FirstTerm, HasGuest: true}, func(model.Term) bool { return true })
	f.b.DecideRecovered(testKey, 0)
	f.runFor(repeatInterval)
	f.expectStates(Resetting, Unknown)
	if len(f.b.claims) == 0 || !f.b.claims[0].IsOrphan {
		t.Errorf("the claims are %+v, expected one for a reset; if the bug is fixed, update the known issues", f.b.claims)
	}
}
