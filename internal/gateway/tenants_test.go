package gateway

import (
	"maps"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
)

func TestOnlyTheSessionsOfALostTenantPassToItsSuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		endTenant func(*gate)
		// createdUnixUs is that of the successor. The first tenant's is 2.
		createdUnixUs int64
		expected      map[string]uint64
	}{
		"restore":                {func(*gate) {}, 3, map[string]uint64{"old": 1, "new": 110}},
		"revived earlier tenant": {func(*gate) {}, 1, map[string]uint64{"old": 111}},
		"restore after a suspension": {func(g *gate) {
			g.revokeSessions(&ovgatev1.SessionRevocation{Tenant: "red", RevokedUnixUs: 1, IsSuspension: true}, 0)
			_ = g.admitRequest(&loop.Request{ID: 2, Tenant: "red", Principal: &ovgatev1.Principal{AuthorizedUnixUs: 1}}, originTransfer)
			g.releaseSession("red", 1)
		}, 3, map[string]uint64{"old": 1, "new": 110}},
		"deletion":        {func(g *gate) { g.applyTenant(&ovgatev1.TenantRecord{Name: "red", Deleted: true}) }, 3, map[string]uint64{"old": 111}},
		"missed deletion": {func(g *gate) { g.revokeSessions(&ovgatev1.SessionRevocation{Tenant: "red", RevokedUnixUs: 1}, 0) }, 3, map[string]uint64{"old": 111}},
	} {
		t.Run(name, func(t *testing.T) {
			g, request := newGate(10), &loop.Request{ID: 1, Tenant: "red"}
			g.setReady()
			g.applyTenant(&ovgatev1.TenantRecord{Name: "red", Id: "old", CreatedUnixUs: 2})
			if err := g.admitRequest(request, originTransfer); err != nil {
				t.Fatal(err)
			}
			request.Account.AddUsage(0, 1, 0)
			test.endTenant(g)
			g.applyTenant(&ovgatev1.TenantRecord{Name: "red", Id: "new", MaxMbit: 1, CreatedUnixUs: test.createdUnixUs})
			request.Account.AddUsage(0, 10, 0)
			actual := map[string]uint64{}
			for storedSequence := range uint64(2) {
				for _, batch := range g.tenants.CollectUsage(&ovgatev1.CollectUsageRequest{Seals: true, StoredSequence: storedSequence}) {
					for _, row := range batch.Rows {
						actual[row.TenantId] += row.BytesToGuests
					}
				}
				request.Account.AddUsage(0, 100, 0)
			}
			if isLimited := request.Account.Upload.IsLimited(); !maps.Equal(actual, test.expected) || isLimited != (test.expected["new"] > 0) {
				t.Errorf("the bytes by tenant ID are %v, expected %v, and the successor's limit applies: %t", actual, test.expected, isLimited)
			}
		})
	}
}
