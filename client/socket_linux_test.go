package client

import (
	"context"
	"net"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/frame"
)

func TestAcknowledgedSessionSurvivesQueriesFromAnotherAddress(t *testing.T) {
	t.Parallel()
	cluster, witness := newFakeCluster(t), startWitness(t)
	conn, leg := cluster.openSession(cluster.newClient(Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		var dialer net.Dialer
		if network == "udp" {
			dialer.LocalAddr = &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2)}
		}
		return dialer.DialContext(ctx, network, address)
	}}))
	leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{witness.address}})
	receive(t, witness.queries)
	select {
	case <-conn.Done():
		t.Fatalf("the session ended although the gateway's TCP acknowledges its probes: %v", conn.Err())
	case <-time.After(addressChangeDelay + probeInterval + 2*queryTimeout):
	}
}
