package client

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// outageNetwork lets no new socket work while it is down, and counts the sockets of that time.
type outageNetwork struct {
	isDown                     atomic.Bool
	streamCount, datagramCount atomic.Int64
}

func (network *outageNetwork) dialSocket(ctx context.Context, protocol, address string) (net.Conn, error) {
	switch {
	case !network.isDown.Load():
		return dialFake(ctx, protocol, address)
	case protocol == "udp":
		network.datagramCount.Add(1)
		return dialFake(ctx, protocol, "")
	}
	network.streamCount.Add(1)
	<-ctx.Done()
	return nil, syscall.ETIMEDOUT
}

// startOutage returns a fleet whose client has had an answer to a datagram if passesDatagrams is set.
func startOutage(t *testing.T, passesDatagrams bool) (*fakeFleet, *outageNetwork) {
	network := &outageNetwork{}
	fleet := newFakeFleetWithOptions(t, 3, Options{DialContext: network.dialSocket, FreshBrokerConnection: true})
	fleet.conn.monitor.passesDatagrams.Store(passesDatagrams)
	network.isDown.Store(true)
	return fleet, network
}

func TestOutageCausesFewTCPQueriesWhereDatagramsHavePassed(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const duration = time.Minute
		_, network := startOutage(t, true)
		time.Sleep(duration)
		if count, limit := network.streamCount.Load(), int64(pollStreamBurst+witnessStreamBurst+2*duration/streamInterval); count > limit {
			t.Errorf("the client dialed %d TCP connections, expected at most %d", count, limit)
		}
		if count, least := network.datagramCount.Load(), int64((duration-silenceThreshold)/queryInterval); count < least {
			t.Errorf("the client sent %d datagrams, expected at least %d, one for each poll", count, least)
		}
	})
}

// The fake gateways answer no datagram.
func TestSessionContinuesAfterAnOutageInANetworkWithoutUDP(t *testing.T) {
	for name, test := range map[string]struct {
		passesDatagrams, changesRoute bool
		limit                         time.Duration
	}{
		"UDP never passed":   {limit: 2 * queryInterval},
		"new route":          {passesDatagrams: true, changesRoute: true, limit: 2 * queryInterval},
		"UDP no longer does": {passesDatagrams: true, limit: streamInterval + 2*queryInterval},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fleet, network := startOutage(t, test.passesDatagrams)
			time.Sleep(time.Minute)
			if test.changesRoute {
				fleet.conn.getConnection().startWatch(causeRouteChange)
				time.Sleep(5 * time.Second)
			}
			network.isDown.Store(false)
			start := time.Now()
			fleet.gateways[0].adoptSession()
			if elapsed := time.Since(start); elapsed > test.limit {
				t.Errorf("the session continued after %s, expected at most %s", elapsed, test.limit)
			}
		})
	}
}

func TestTCPAnswerLiftsTheLimitOnQueries(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 3)
		fleet.conn.monitor.passesDatagrams.Store(true)
		fleet.gateways[0].isDown.Store(true)
		time.Sleep(time.Minute)
		fleet.gateways[2].trace.Store(frame.TraceHeld)
		fleet.gateways[0].issueVerdict(false)
		fleet.gateways[2].adoptSession()
	})
}
