package control

import (
	"context"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

const firstSessionID, secondSessionID = "0000000000000001", "0000000000000002"

// twoSessionGateway lists two sessions of another token.
type twoSessionGateway struct {
	ovgatev1connect.UnimplementedGatewayServiceHandler
}

func (*twoSessionGateway) ListSessions(context.Context, *ovgatev1.ListSessionsRequest) (*ovgatev1.ListSessionsResponse, error) {
	return &ovgatev1.ListSessionsResponse{Sessions: []*ovgatev1.Session{{Id: firstSessionID, Tenant: "red", Token: "other"}, {Id: secondSessionID, Tenant: "red", Token: "other"}}}, nil
}

func TestKnownBugsOfSessionRequests(t *testing.T) {
	t.Parallel()
	cluster, gateway := startCluster(t, 1, nil), &twoSessionGateway{}
	cluster.registerHost("host-0")
	token, _ := cluster.createTenant(0, "red", "web", "member")
	cluster.startGatewayWithService("gateway-0", gateway)

	t.Run("the page token names another token's session", func(t *testing.T) {
		page, err := cluster.newAdmin(0, token).ListSessions(t.Context(), &ovgatev1.ListSessionsRequest{PageSize: 1})
		if err != nil || len(page.Sessions) != 0 || page.NextPageToken != firstSessionID {
			t.Errorf("the page is %v with error %v, expected no session and the page token %s; if the bug is fixed, update the known issues", page, err, firstSessionID)
		}
	})
}
