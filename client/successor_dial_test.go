package client

import (
	"context"
	"net"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func TestFailoverDoesNotWaitForALostFirstChoice(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const lostEndpoint = "192.0.2.1:7000"
		fleet := newFakeFleetWithOptions(t, 2, Options{Failover: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != lostEndpoint {
				return dialFake(ctx, network, address)
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		live := fleet.gateways[1]
		fleet.leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{live.getEndpoint(), lostEndpoint}, GatewayCount: 2})
		fleet.gateways[0].requireDownload(fleet.leg)
		start := time.Now()
		next, err := fleet.conn.connectHolder(t.Context(), &holder{endpoint: lostEndpoint, isFailover: true}, nil)
		check(t, err)
		defer next.transport.Close()
		if delay := time.Since(start); delay > time.Second || next.peer.endpoint != live.getEndpoint() || !next.peer.isFailover {
			t.Errorf("the attempt has reached %+v after %v, expected a failover at %s within 1s", next.peer, delay, live.getEndpoint())
		}
	})
}
