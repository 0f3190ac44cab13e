package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// The gateway advertises a name, so each of the client's sockets waits for the resolver.
func TestSlowLookupsDoNotHideANewAddress(t *testing.T) {
	for _, lookupDelay := range []time.Duration{20 * time.Millisecond, 250 * time.Millisecond, time.Second} {
		runSubtestInBubble(t, lookupDelay.String(), func(t *testing.T) {
			network := &lateNetwork{}
			var hasMoved atomic.Bool
			fleet := newFakeFleetWithOptions(t, 1, Options{FreshBrokerConnection: true, DialContext: func(ctx context.Context, protocol, address string) (net.Conn, error) {
				if hasMoved.Load() {
					time.Sleep(lookupDelay)
				}
				return network.dialSocket(ctx, protocol, address)
			}})
			network.fleet = fleet
			hasMoved.Store(true)
			start, limit := time.Now(), 2*lookupDelay+2*queryInterval
			fleet.conn.getConnection().startWatch(causeRouteChange)
			if fleet.gateways[0].adoptSession(); time.Since(start) > limit {
				t.Errorf("the session continued after %s, expected at most %s", time.Since(start), limit)
			}
		})
	}
}
