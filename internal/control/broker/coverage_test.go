package broker

import (
	"maps"
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

func TestHostChangesApplyOnlyToVersionsThatTheyCover(t *testing.T) {
	const heldVersion = 5
	for name, test := range map[string]struct {
		baseVersion, version, expectedVersion uint64
		expectedHost                          string
	}{
		"same base":      {heldVersion, 7, 7, "new"},
		"lost response":  {heldVersion - 1, 7, 7, "new"},
		"missed changes": {heldVersion + 1, 7, heldVersion, "old"},
		"late report":    {heldVersion - 2, heldVersion - 1, heldVersion, "old"},
	} {
		fleet := NewFleet(func(model.IncarnationID) bool { return false })
		fleet.RecordReport("gateway", &ovgatev1.ReportGatewayRequest{HeardHostsVersion: heldVersion, HeardHosts: &ovgatev1.HeardHosts{Names: []string{"old"}}}, time.Now())
		previous := fleet.incarnations[0].HeardHosts
		changes := &ovgatev1.HeardHostChanges{BaseVersion: test.baseVersion, Heard: []string{"new"}, Unheard: []string{"old"}}
		version := fleet.RecordReport("gateway", &ovgatev1.ReportGatewayRequest{HeardHostsVersion: test.version, HeardHostChanges: changes}, time.Now())
		hosts := slices.Collect(maps.Keys(fleet.incarnations[0].HeardHosts))
		if version != test.expectedVersion || !slices.Equal(hosts, []string{test.expectedHost}) || !previous["old"] {
			t.Errorf("%s: version %d has %v and the earlier set %v, expected version %d with %s", name, version, hosts, previous, test.expectedVersion, test.expectedHost)
		}
	}
}

func TestDegradedGatewayIsOfferedOnlyWithoutAnother(t *testing.T) {
	f := newFixture(t, 1000)
	f.addGateway("gateway-1", 2, 1000)
	f.fleet.incarnations[1].Report.DegradedReason = "underlay_loss"
	for _, expected := range []uint64{2, 1} {
		if tickets, _ := f.requestTickets("red", &ovgatev1.IssueTicketsRequest{Target: "web", Port: 22}); len(tickets) != 1 || tickets[0].Incarnation != expected {
			t.Errorf("the tickets are %v, expected one for incarnation %d", tickets, expected)
		}
		clear(f.fleet.incarnations[2].HeardHosts)
	}
}
