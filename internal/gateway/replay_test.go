package gateway

import (
	"math/rand/v2"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestFullReplayFilterStillRefusesUsedTickets(t *testing.T) {
	const capacity = 16
	filter, random := newReplayFilter(capacity), rand.New(rand.NewPCG(1, 2))
	newTicket := func(tenant string, issueMs uint64) *ovgatev1.Ticket {
		return &ovgatev1.Ticket{Id: random.Uint64(), Tenant: tenant, Conditions: &ovgatev1.TicketConditions{IssuedUptimeMs: issueMs}}
	}
	used := []*ovgatev1.Ticket{newTicket("small", 5)}
	filter.addTicket(used[0])
	for nowMs := range uint64(500) {
		if ticket := newTicket("large", nowMs+random.Uint64N(10)); !filter.mayContainTicket(ticket) {
			filter.addTicket(ticket)
			used = append(used, ticket)
		}
		for _, ticket := range used {
			if !filter.mayContainTicket(ticket) {
				t.Fatalf("the used ticket %v is valid again at %d ms", ticket, nowMs)
			}
		}
	}
	if idCount := len(filter.byTenant["large"].ids); idCount > capacity || len(used) < 10*capacity {
		t.Errorf("the filter admitted %d tickets and holds %d, expected at least %d and at most %d", len(used), idCount, 10*capacity, capacity)
	}
	if filter.mayContainTicket(newTicket("small", 0)) {
		t.Error("another tenant's reconnects invalidated an unused ticket")
	}
}
