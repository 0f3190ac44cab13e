package gateway

import (
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
)

func TestUnconfirmedDrainAddsNoDeadlineAndNoShortTimeout(t *testing.T) {
	g := newGate(1)
	for index, step := range []struct {
		drain               *ovgatev1.Drain
		expectedDeadline    int64
		expectsShortTimeout bool
	}{
		{&ovgatev1.Drain{Draining: true, DecidedUnixUs: 1, DeadlineUnixMs: 5, IsUnconfirmed: true}, 0, false},
		{&ovgatev1.Drain{Draining: true, DecidedUnixUs: 1, DeadlineUnixMs: 5, IsUnconfirmed: true}, 0, false},
		{&ovgatev1.Drain{Draining: true, DecidedUnixUs: 1, DeadlineUnixMs: 5}, 5, true},
		// The gateway has this decision from before the rollback.
		{&ovgatev1.Drain{Draining: true, DecidedUnixUs: 1, DeadlineUnixMs: 5, IsUnconfirmed: true}, 5, true},
		{&ovgatev1.Drain{DecidedUnixUs: 2}, 0, false},
		{&ovgatev1.Drain{Draining: true, DecidedUnixUs: 3, IsUnconfirmed: true}, 0, false},
	} {
		g.applyDrain(step.drain)
		status := g.getStatus()
		if deadline := g.getDeadlineUnixMs(); deadline != step.expectedDeadline || status.hasShortClientTimeout() != step.expectsShortTimeout || status.isDraining() != step.drain.Draining {
			t.Fatalf("step %d: the deadline is %d and the status %+v, expected %+v", index, deadline, status, step)
		}
	}
}

func TestRestoredSuspensionEndsNoSessionOfALaterGateway(t *testing.T) {
	g := newGate(4)
	g.setReady()
	// The gateway has started after the record's expiry, so its snapshot has only the clock.
	g.advanceRevocationClock(100)
	request := &loop.Request{ID: 1, Tenant: "a", Principal: g.renewPrincipal(nil)}
	if err := g.admitRequest(request, originNew); err != nil {
		t.Fatal(err)
	}
	g.revokeSessions(&ovgatev1.SessionRevocation{Tenant: "a", RevokedUnixUs: 100, IsSuspension: true}, 0)
	if err := g.authorize(request); err != nil {
		t.Errorf("the restored suspension ends the session: %v", err)
	}
	g.revokeSessions(&ovgatev1.SessionRevocation{Tenant: "a", RevokedUnixUs: 101, IsSuspension: true}, 0)
	if g.authorize(request) == nil {
		t.Error("a new suspension does not end the session")
	}
}

func TestOnlyANewSessionNeedsItsOverlay(t *testing.T) {
	g := newGate(8)
	g.setReady()
	for _, origin := range []sessionOrigin{originNew, originFailover, originTransfer} {
		err := g.admitRequest(&loop.Request{ID: uint64(origin), Tenant: "a", Targets: []loop.Target{{VNI: 7}}}, origin)
		if (err != nil) != (origin == originNew) {
			t.Errorf("origin %d returned %v, expected an error only for a new session", origin, err)
		}
	}
}
