package conntrack

import (
	"testing"

	"github.com/ovgate/ovgate/internal/model"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// gatewayA has committed the session to gatewayB, and its TransferNotice was lost.
func TestKnownBugVerdictPrecedesTheSuccessorsFirstClaim(t *testing.T) {
	f := newSessionTable(t)
	f.dead = []model.IncarnationID{gatewayA}
	f.runRounds()
	f.expectReset(true)
	f.expectOutcome(gatewayB, newClaim(2), model.ClaimEnded)
}

// The session has stayed with gatewayA, which has moved others to both gateways.
func TestKnownBugSilentSuccessorDelaysTheResetAfterAnAgentsRestart(t *testing.T) {
	f := newSessionTable(t)
	f.restartWith(f.Encode())
	f.dead = []model.IncarnationID{gatewayA}
	f.runRounds(gatewayB)
	f.expectReset(false)
	f.runRounds(gatewayB, gatewayC)
	f.expectReset(true)
}
