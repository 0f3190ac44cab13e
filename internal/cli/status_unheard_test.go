package cli

import (
	"slices"
	"strings"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/broker"
)

func TestDrainingGatewayHidesNoUnheardHost(t *testing.T) {
	status := summarizeFleet(nil, []*ovgatev1.Gateway{{Name: "g0", State: "ready"}, {Name: "g1", State: "draining"}},
		[]*ovgatev1.Host{{Name: "h0", GatewayCount: 1, UnreadyGatewayCount: 1}, {Name: "h1", GatewayCount: 2, UnreadyGatewayCount: 1}})
	if len(status.Problems) != 1 || !strings.Contains(status.Problems[0], "1 (h0)") {
		t.Errorf("the problems are %q, expected only that of h0", status.Problems)
	}
}

func TestControlNodeIsNamedOnlyForReportsThatAnotherOneGets(t *testing.T) {
	noReport := string(broker.ReasonNoReport)
	listing := []*ovgatev1.Gateway{{Name: "g0", Incarnation: "a", Reason: noReport}, {Name: "g1", Incarnation: "b", Reason: noReport}, {Name: "g2", Incarnation: "c"}}
	reference := []*ovgatev1.Gateway{{Name: "g0", Incarnation: "a"}, listing[1], listing[2]}
	if names := listUnheardGateways(listing, reference); !slices.Equal(names, []string{"g0"}) {
		t.Errorf("the unheard gateways are %q, expected g0", names)
	}
}
