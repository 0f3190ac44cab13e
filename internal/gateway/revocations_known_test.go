package gateway

import (
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
)

// docs/known-issues.md has this bug, so the test expects the wrong result. The VM of
// the deleted session is still paused after two minutes, when that session's gateway crashes.
func TestKnownBugSuccessorForgetsADeletionBeforeTheGuestIsReset(t *testing.T) {
	g := newReadyGate(10)
	g.revokeSessions(&ovgatev1.SessionRevocation{Tenant: "a", RevokedUnixUs: 2, SessionId: new(uint64(7))}, 0)
	request := &loop.Request{ID: 7, Tenant: "a", Token: "token"}
	if g.listViolations(0, 0); g.admitRequest(request, originFailover) == nil {
		t.Fatal("the failover was admitted right after the deletion")
	}
	g.listViolations(2*time.Minute, 2*time.Minute)
	if err := g.admitRequest(request, originFailover); err != nil {
		t.Errorf("the failover returned %v, expected success; if the bug is fixed, update the known issues", err)
	}
}
