package client

import (
	"context"
	"crypto/rand"
	"math"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// ListGateways returns a response of over 60 kB, also after compression.
func (*fakeBroker) ListGateways(context.Context, *ovgatev1.ListGatewaysRequest) (*ovgatev1.ListGatewaysResponse, error) {
	response := &ovgatev1.ListGatewaysResponse{}
	for range 4000 {
		response.Gateways = append(response.Gateways, &ovgatev1.Gateway{Name: rand.Text()})
	}
	return response, nil
}

// resettingConn reports a RST instead of the bytes beyond remainingSize.
type resettingConn struct {
	net.Conn
	remainingSize *atomic.Int64
}

func (conn resettingConn) Read(buffer []byte) (int, error) {
	count, err := conn.Conn.Read(buffer)
	if conn.remainingSize.Add(-int64(count)) < 0 {
		return 0, syscall.ECONNRESET
	}
	return count, err
}

// A wait continues only after connect.CodeUnavailable.
func TestListingIsUnavailableAfterTheLastBrokersReset(t *testing.T) {
	for name, receivedSize := range map[string]int64{"before the header": 0, "within the body": 40_000} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			var remainingSize atomic.Int64
			remainingSize.Store(math.MaxInt64)
			admin := newFakeCluster(t).newClient(Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := dialFake(ctx, network, address)
				if err != nil {
					return nil, err
				}
				return resettingConn{conn, &remainingSize}, nil
			}}).Admin()
			_, err := admin.ListGateways(t.Context(), &ovgatev1.ListGatewaysRequest{})
			check(t, err)
			remainingSize.Store(receivedSize)
			if _, err := admin.ListGateways(t.Context(), &ovgatev1.ListGatewaysRequest{}); connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("the listing ended with %v, expected the code %s", err, connect.CodeUnavailable)
			}
		})
	}
}
