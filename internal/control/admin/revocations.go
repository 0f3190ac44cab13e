package admin

import (
	"context"
	"sync/atomic"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

// deliverRevocations gives every gateway committed revocations, and returns the sorted names of those that may still have
// their sessions. The feed delivers the same records, however late, but only an answer shows that a gateway has applied
// them. hasSession reports that a SessionRevocation has selected a session.
func (server *Server) deliverRevocations(ctx context.Context, requests ...*ovgatev1.ApplyRevocationsRequest) (unconfirmed []string, hasSession bool) {
	var hasSelected atomic.Bool
	unconfirmed = server.callGateways(ctx, selectGateways(""), func(ctx context.Context, _ *ovgatev1.Registration, client ovgatev1connect.GatewayServiceClient) error {
		for _, request := range requests {
			response, err := client.ApplyRevocations(ctx, request)
			if err != nil {
				return err
			}
			if response.HasSelectedSession {
				hasSelected.Store(true)
			}
		}
		return nil
	})
	return server.addRelayingGateways(ctx, "", unconfirmed), hasSelected.Load()
}
