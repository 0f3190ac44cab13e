package gateway

import (
	"errors"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/model"
)

func admitTicket(g *gate, ticket *ovgatev1.Ticket, uptime time.Duration) error {
	request := &loop.Request{ID: ticket.Id, Tenant: ticket.Tenant, User: ticket.User, Token: ticket.Token, Principal: ticket.Principal}
	for _, target := range ticket.Targets {
		request.Targets = append(request.Targets, loop.Target{VNI: model.VNI(target.Vni)})
	}
	return g.admitTicket(ticket, request, uptime)
}

func TestGateAdmission(t *testing.T) {
	g := newGate(3)
	newTicket := func(id uint64) *ovgatev1.Ticket {
		return &ovgatev1.Ticket{Id: id, ExpiresUptimeMs: 5000, Tenant: "a", Targets: []*ovgatev1.Target{{Vni: 7}}}
	}
	expect := func(id uint64, uptime time.Duration, expected error) {
		t.Helper()
		if err := admitTicket(g, newTicket(id), uptime); !errors.Is(err, expected) {
			t.Errorf("ticket %d at %s: %v, expected %v", id, uptime, err, expected)
		}
	}
	expect(1, 0, errStarting)
	g.setReady()
	for _, overlay := range []*ovgatev1.OverlayRecord{{Vni: 7, Tenant: "b"}, {Vni: 7, Deleted: true}} {
		g.applyOverlay(overlay)
		if admitTicket(g, newTicket(1), 0) == nil {
			t.Errorf("a ticket of tenant a was admitted to overlay %v", overlay)
		}
	}
	g.applyOverlay(&ovgatev1.OverlayRecord{Vni: 7, Tenant: "a"})
	expect(1, 5*time.Second, errTicketExpired)
	expect(1, 0, nil)
	g.expireTickets(5 * time.Second)
	expect(1, 0, errTicketUsed)
	expect(2, 0, nil)
	expect(3, 0, errTenantFull)
	if err := g.admitRequest(&loop.Request{Tenant: "b"}, originNew); err != nil {
		t.Errorf("the first session of tenant b: %v", err)
	}
	expect(3, 0, errFull)
	g.releaseSession("b", 0)
	g.releaseSession("a", 1)
	g.updateLoad(loadSample{isOverloaded: true})
	expect(3, 0, errOverloaded)
	g.updateLoad(loadSample{isOverloaded: true, causes: []string{"a"}})
	expect(3, 0, errOverloaded)
	g.updateLoad(loadSample{isOverloaded: true, causes: []string{"b"}})
	expect(5, 0, nil)
	g.releaseSession("a", 5)
	g.updateLoad(loadSample{})
	g.applyDrain(&ovgatev1.Drain{Draining: true, DecidedUnixUs: 5000, Revision: 5})
	g.applyDrain(&ovgatev1.Drain{DecidedUnixUs: 4000, Revision: 6})
	expect(3, 0, errDraining)
	g.applyDrain(&ovgatev1.Drain{DecidedUnixUs: 6000, Revision: 4})
	g.applyDrain(&ovgatev1.Drain{Draining: true, DeadlineUnixMs: 5, Revision: 7})
	expect(3, 0, nil)
	g.releaseSession("a", 3)
	g.markTerminating()
	expect(4, 0, errDraining)
	if g.expireTickets(time.Minute); len(g.usedTickets) != 0 {
		t.Errorf("%d expired tickets are kept", len(g.usedTickets))
	}
}

func TestHintEndsWithItsOverlay(t *testing.T) {
	g := newGate(1)
	g.applyOverlay(&ovgatev1.OverlayRecord{Vni: 7, Tenant: "a", AdmissionHint: "first"})
	g.applyOverlay(&ovgatev1.OverlayRecord{Vni: 7, Tenant: "b", AdmissionHint: "second"})
	if first, second := g.classifyHint("first"), g.classifyHint("second"); first != "" || second != "b" {
		t.Errorf("the hints belong to the tenants %q and %q, expected none and b", first, second)
	}
	if g.applyOverlay(&ovgatev1.OverlayRecord{Vni: 7, Deleted: true}); len(g.hintTenants) != 0 {
		t.Errorf("the hints %v outlive their overlay", g.hintTenants)
	}
}

func TestDrainDeadlineSpreadsResets(t *testing.T) {
	var deadline drainDeadline
	remainingShare := 1.0
	for remaining := time.Minute; remaining > 0; remaining -= maintenanceInterval {
		share := remainingShare * deadline.getResetFraction(1, remaining)
		if remaining > drainResetPeriod && share != 0 || share > 0.051 {
			t.Errorf("%s before the deadline, %.3f of the sessions are reset", remaining, share)
		}
		remainingShare -= share
	}
	if remainingShare != 0 {
		t.Errorf("%.3f of the sessions outlive the deadline", remainingShare)
	}
}
