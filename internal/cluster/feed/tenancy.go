package feed

import (
	"context"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

// sharingTimeout bounds the wait of a new session for one control node.
const sharingTimeout = time.Second

// LimitClient calls ShareLimits at one control node. It has a connection of its own, so its short timeout ends no other call.
type LimitClient struct{ conn *connection }

// NewLimitClients returns one LimitClient for each control node. The caller closes them.
func (client *Client) NewLimitClients() (clients []LimitClient) {
	for _, conn := range newConnections(client) {
		clients = append(clients, LimitClient{conn})
	}
	return clients
}

// ShareLimits returns nil after any failure. A Reporter logs the loss of a control node.
func (client LimitClient) ShareLimits(ctx context.Context, request *ovgatev1.ShareLimitsRequest) (response *ovgatev1.ShareLimitsResponse) {
	_ = client.conn.callWithTimeout(ctx, sharingTimeout, func(ctx context.Context, node ovgatev1connect.NodeServiceClient) (err error) {
		response, err = node.ShareLimits(ctx, request)
		return err
	})
	return response
}

// Close closes the connection.
func (client LimitClient) Close() { client.conn.closeSocket() }

// ReportUsage stores the last batches of an incarnation.
func (client *Client) ReportUsage(ctx context.Context, batches []*ovgatev1.UsageBatch) error {
	return client.callWithFailover(ctx, "report usage", func(ctx context.Context, node ovgatev1connect.NodeServiceClient) error {
		_, err := node.ReportUsage(ctx, &ovgatev1.ReportUsageRequest{Batches: batches})
		return err
	})
}
