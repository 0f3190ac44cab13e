package feed

import (
	"context"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

// checkRevocations requests a report if the stream lacks a revocation of the node's signed list.
func (receiver *streamReceiver) checkRevocations() {
	if credentials := receiver.client.config.Credentials; credentials != nil && !credentials.GetRevocationList().IsCoveredBy(receiver.revocations) {
		receiver.revocationsLost.Notify()
	}
}

// reportLostRevocations gives the signed list back to a store that has rolled back, until ctx ends.
// After a failure, the next heartbeat repeats the request.
func (subscription *Subscription) reportLostRevocations(ctx context.Context) {
	for client := subscription.client; ; {
		select {
		case <-ctx.Done():
			return
		case <-subscription.revocationsLost:
		}
		list := client.config.Credentials.GetRevocationList()
		if list == nil {
			continue
		}
		err := client.callWithFailover(ctx, "report revocations", func(ctx context.Context, node ovgatev1connect.NodeServiceClient) error {
			_, err := node.ReportRevocations(ctx, &ovgatev1.ReportRevocationsRequest{RevocationList: list.Signed})
			return err
		})
		if connect.CodeOf(err) == connect.CodeInvalidArgument {
			client.config.Logger.Error("the store lacks removals that this node cannot prove: repeat them with 'ovgate node remove --force'", "revocations", list.Revocations, "error", err)
			client.config.Credentials.DiscardRevocationList(list)
		}
	}
}
