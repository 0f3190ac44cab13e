package gateway

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
)

func newReadyGate(capacity int) *gate {
	g := newGate(capacity)
	g.setReady()
	return g
}

// fillGate opens sessions of tenant until the gate refuses one, and returns their number.
func fillGate(tenant string, admit func(*ovgatev1.Ticket) error) (count int) {
	for admit(&ovgatev1.Ticket{Tenant: tenant, ExpiresUptimeMs: 1000}) == nil {
		count++
	}
	return count
}

func TestTenantLeavesCapacityOnEveryWayIn(t *testing.T) {
	for _, kind := range []string{"ticket", "conditional", "published"} {
		for capacity, expected := range map[int]int{1: 1, 2: 1, 100: 96, 19488: 18879, 60000: 58125} {
			g, lastID := newReadyGate(capacity), uint64(0)
			admit := func(ticket *ovgatev1.Ticket) error {
				lastID++
				switch ticket.Id = lastID; kind {
				case "published":
					return g.admitRequest(&loop.Request{ID: ticket.Id, Tenant: ticket.Tenant}, originNew)
				case "conditional":
					ticket.Conditions = &ovgatev1.TicketConditions{}
				}
				return admitTicket(g, ticket, 0)
			}
			if count := fillGate("first", admit); count != expected {
				t.Fatalf("%s: one tenant got %d of %d sessions, expected %d", kind, count, capacity, expected)
			}
			if computed := ComputeTenantCapacity(capacity); computed != expected {
				t.Errorf("the computed share of capacity %d is %d, expected %d", capacity, computed, expected)
			}
			if capacity == 1 {
				continue
			}
			if names := g.listFullTenants(); !slices.Equal(names, []string{"first"}) {
				t.Errorf("%s: the full tenants are %q with capacity %d, expected first", kind, names, capacity)
			}
			count, free := fillGate("second", admit), capacity-expected
			if count < max(1, free*31/32-1) || count > max(1, free-1) {
				t.Errorf("%s: the second tenant got %d of %d sessions, expected 31/32 of them", kind, count, free)
			}
			// The first tenant must not take over what another one returns.
			g.releaseSession("second", lastID-1)
			if count := fillGate("first", admit); count != 0 {
				t.Errorf("%s: the first tenant got %d further sessions with capacity %d, expected 0", kind, count, capacity)
			}
		}
	}
}

func TestSmallTenantsUseAllCapacity(t *testing.T) {
	const capacity, tenantCount = 3000, 1000
	g := newReadyGate(capacity)
	for index := range capacity - 1 {
		if err := g.admitRequest(&loop.Request{ID: uint64(index), Tenant: fmt.Sprint(index % tenantCount)}, originNew); err != nil {
			t.Fatalf("session %d: %v", index, err)
		}
	}
	if count := len(g.listFullTenants()); count != maxLimitedTenantCount {
		t.Errorf("the report has %d tenants, expected %d", count, maxLimitedTenantCount)
	}
	for index := range capacity - 1 {
		g.releaseSession(fmt.Sprint(index%tenantCount), uint64(index))
	}
	if len(g.tenantCounts)+len(g.revocations.sessions)+len(g.revocations.sessionsBySelector) != 0 {
		t.Errorf("the counts %v and %v outlive their sessions", g.tenantCounts, g.revocations.sessions)
	}
}

func TestRevocationLastsWhileItsTokenHasASessionOrATicket(t *testing.T) {
	g, lastID := newReadyGate(10), uint64(0)
	admit := func(token string) error {
		lastID++
		return admitTicket(g, &ovgatev1.Ticket{Id: lastID, Tenant: "a", Token: token, ExpiresUptimeMs: 1000}, 0)
	}
	expectRevoked := func(uptime time.Duration, expected ...string) {
		t.Helper()
		var names []string
		for _, cause := range g.listViolations(uptime, uptime) {
			for _, session := range g.revocations.sessions {
				if errors.Is(g.authorize(&loop.Request{Tenant: "a", Token: session.token}), cause) {
					names = append(names, session.token)
				}
			}
		}
		if !slices.Equal(names, expected) {
			t.Errorf("at %s, the tokens with sessions to reset are %q, expected %q", uptime, names, expected)
		}
	}
	if err := errors.Join(admit("used"), admit("valid")); err != nil {
		t.Fatal(err)
	}
	g.revokeToken("used", 0)
	g.revokeToken("unused", 0)
	expectRevoked(0, "used")
	expectRevoked(revocationRetention-1, "used")
	if err := admit("unused"); !errors.Is(err, errTokenRevoked) {
		t.Errorf("an earlier ticket of a revoked token: %v, expected %v", err, errTokenRevoked)
	}
	// The admitted session may not have reached an event loop yet.
	expectRevoked(time.Hour, "used")
	g.releaseSession("a", 1)
	if expectRevoked(time.Hour); len(g.revocations.applied) != 0 {
		t.Errorf("the revocations %v are kept", g.revocations.applied)
	}
}

// The verdict on a gateway that was cut off from the control plane completes the delivery, and starts its sessions' failover.
func TestRevocationOutlastsTheFailoverFromAGatewayThatLackedIt(t *testing.T) {
	const verdictAt = time.Hour
	g := newReadyGate(10)
	g.revokeToken("deleted", time.Second)
	for _, step := range []struct {
		deliveredUntil, uptime time.Duration
		expected               error
	}{
		{0, verdictAt - 1, errTokenRevoked},
		{verdictAt, verdictAt, errTokenRevoked},
		{verdictAt + revocationRetention - 1, verdictAt + revocationRetention - 1, errTokenRevoked},
		{verdictAt + revocationRetention, verdictAt + revocationRetention, nil},
	} {
		g.listViolations(step.deliveredUntil, step.uptime)
		if err := g.authorize(&loop.Request{Tenant: "a", Token: "deleted"}); !errors.Is(err, step.expected) {
			t.Errorf("at %s, authorize returned %v, expected %v", step.uptime, err, step.expected)
		}
	}
}
