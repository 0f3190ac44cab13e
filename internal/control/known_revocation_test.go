package control

import (
	"slices"
	"testing"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// The gateway implements no ApplyRevocations, like one of 0.2.0.
func TestKnownBugOldGatewayMakesUserRevocationAcceptAnyName(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, nil)
	cluster.registerHost("host-0")
	cluster.createTenant(0, "red", "web", "member")
	operator, request := cluster.newOperator(0), &ovgatev1.RevokeUserRequest{Tenant: "red", User: "misspelled"}
	requireCode(t, "the revocation without a gateway", getError(operator.RevokeUser(t.Context(), request)), connect.CodeNotFound)
	cluster.startGateway("gateway-0")
	cluster.waitForTickets(0, "web")
	if response, err := operator.RevokeUser(t.Context(), request); err != nil || !slices.Equal(response.LaggingGateways, []string{"gateway-0"}) {
		t.Errorf("the revocation returned %v with error %v, expected success that names gateway-0; if the bug is fixed, update the known issues", response, err)
	}
}
