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
		expected  map[string]uint64
	}{
		"restore":         {func(*gate) {}, map[string]uint64{"old": 1, "new": 110}},
		"deletion":        {func(g *gate) { g.applyTenant(&ovgatev1.TenantRecord{Name: "red", Deleted: true}) }, map[string]uint64{"old": 11}},
		"missed deletion": {func(g *gate) { g.revokeSessions(&ovgatev1.SessionRevocation{Tenant: "red", RevokedUnixUs: 1}, 0) }, map[string]uint64{"old": 11}},
	} {
		t.Run(name, func(t *testing.T) {
			g, request := newGate(10), &loop.Request{ID: 1, Tenant: "red"}
			g.setReady()
			g.applyTenant(&ovgatev1.TenantRecord{Name: "red", Id: "old"})
			if err := g.admitRequest(request, originTransfer); err != nil {
				t.Fatal(err)
			}
			request.Account.AddUsage(0, 1, 0)
			test.endTenant(g)
			g.applyTenant(&ovgatev1.TenantRecord{Name: "red", Id: "new", MaxMbit: 1})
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
			if isLimited := request.Account.Upload.IsLimited(); !maps.Equal(actual, test.expected) || isLimited != (name == "restore") {
				t.Errorf("the bytes by tenant ID are %v, expected %v, and the successor's limit applies: %t", actual, test.expected, isLimited)
			}
		})
	}
}
