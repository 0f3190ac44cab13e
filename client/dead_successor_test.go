package client

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// redirectToFrozenGateway gives a session with failover a Prepare and a Redirect frame for the second gateway, which has
// a crash verdict and accepts TCP connections without an answer. The witnesses are all gateways but the first.
// The client's handshakes with the other gateways wait for handshakeDelay.
func redirectToFrozenGateway(t *testing.T, gatewayCount int, handshakeDelay time.Duration) *fakeFleet {
	var frozenEndpoint atomic.Value
	network, frozenListener := &lateNetwork{}, listenFake(t, "tcp")
	fleet := newFakeFleetWithOptions(t, gatewayCount, Options{Failover: true, DialContext: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		switch frozen := frozenEndpoint.Load(); {
		case frozen == nil:
			return dialFake(ctx, protocol, address)
		case protocol == "udp":
			return network.dialSocket(ctx, protocol, address)
		case frozen == address:
			return dialFake(ctx, protocol, frozenListener.Addr().String())
		}
		return newSlowDialer("tcp", handshakeDelay, 0)(ctx, protocol, address)
	}})
	network.fleet = fleet
	successor, witnesses := fleet.gateways[1], &ovgatev1.Witnesses{GatewayCount: uint32(gatewayCount - 1)}
	for _, gateway := range fleet.gateways[1:] {
		witnesses.Endpoints = append(witnesses.Endpoints, gateway.getEndpoint())
	}
	// Like a control node, this witness follows the GatewayCount candidates for a failover.
	witnesses.Endpoints = append(witnesses.Endpoints, fleet.gateways[0].getEndpoint())
	frozenEndpoint.Store(successor.getEndpoint())
	successor.issueVerdict(false)
	fleet.leg.sendMessage(frame.TypeWitnesses, witnesses)
	fleet.leg.sendMessage(frame.TypeFailoverTicket, &ovgatev1.Signed{})
	fleet.leg.sendMessage(frame.TypePrepare, successor.describe(2))
	fleet.leg.sendMessage(frame.TypeRedirect, successor.describe(2))
	return fleet
}

// With two gateways, the only witness that could take the session is the dead one, so a search finds the first gateway.
func TestFailoverFollowsARedirectToADeadGatewayAtOnce(t *testing.T) {
	for gatewayCount, expectedIndex := range map[int]int{2: 0, 3: 2} {
		runSubtestInBubble(t, fmt.Sprint(gatewayCount), func(t *testing.T) {
			fleet, start := redirectToFrozenGateway(t, gatewayCount, 0), time.Now()
			expected := fleet.gateways[expectedIndex]
			leg, attach := expected.acceptAttach()
			if delay := time.Since(start); delay > time.Second || attach.Failover.GetLostHolder() != fleet.gateways[1].incarnation {
				t.Errorf("the request %v has come after %v, expected a failover from the second gateway within 1s", attach.Failover, delay)
			}
			expected.sendAttached(leg, attach, fleet.key)
			expected.requireDownload(leg)
		})
	}
}

// The verdict is applied in each round, of which the handshake spans several.
func TestVerdictCancelsNoAttemptToAnotherGateway(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := redirectToFrozenGateway(t, 3, 2*time.Second)
		fleet.gateways[2].adoptSession()
	})
}

// The client's only query is a handshake with its gateway, which the verdict must cancel.
func TestProxyThatPassesOnlyTLSDelaysNoFailover(t *testing.T) {
	for name, isFrozen := range map[string]bool{"frozen": true, "cut off": false} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			var lostEndpoint atomic.Pointer[string]
			frozenEndpoint := listenFake(t, "tcp").Addr().String()
			proxy := startFakeProxy(t, func(writer http.ResponseWriter, request *http.Request) {
				if endpoint := lostEndpoint.Load(); endpoint != nil && request.Host == *endpoint {
					if request.Host = frozenEndpoint; !isFrozen {
						<-request.Context().Done()
						return
					}
				}
				relayOnlyTLS(writer, request)
			})
			fleet := newFakeFleetWithOptions(t, 2, Options{Failover: true, FreshBrokerConnection: true, Proxy: proxy})
			successor := fleet.gateways[1]
			fleet.leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{successor.getEndpoint()}, GatewayCount: 1})
			fleet.leg.sendMessage(frame.TypeFailoverTicket, &ovgatev1.Signed{})
			fleet.gateways[0].requireDownload(fleet.leg)
			lostEndpoint.Store(&fleet.offer.Endpoint)
			verdict := signVerdict(t, fleet.control, fleet.offer.Incarnation)
			time.AfterFunc(verdictSilence, func() { fleet.broker.verdict.Store(verdict) })
			if delay := successor.measureAttach(); delay > 4*time.Second {
				t.Errorf("the failover began after %s, expected at most 4s", delay)
			}
		})
	}
}

// The holder and its only witness for a failover have retired while the client was away, and that witness answers no SYN.
func TestKnownBugFailoverDelaysTheSearchAfterARetirement(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const retiredEndpoint = "192.0.2.1:7000"
		fleet := newFakeFleetWithOptions(t, 2, Options{Failover: true, DialContext: func(ctx context.Context, protocol, address string) (net.Conn, error) {
			if address != retiredEndpoint {
				return dialFake(ctx, protocol, address)
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		retired, successor := fleet.gateways[0], fleet.gateways[1]
		fleet.leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{retiredEndpoint, successor.getEndpoint()}, GatewayCount: 1})
		fleet.leg.sendMessage(frame.TypeFailoverTicket, &ovgatev1.Signed{})
		retired.requireDownload(fleet.leg)
		retired.issueVerdict(true)
		successor.trace.Store(frame.TraceHeld)
		start := time.Now()
		fleet.conn.getConnection().startWatch(causeRouteChange)
		successor.adoptSession()
		if delay := time.Since(start); delay < attemptTimeout {
			t.Errorf("the session has continued after %v, so the bug is fixed", delay)
		}
	})
}

// The only witness for a failover is the lost successor, whose endpoint has a new process. The proxy prevents a search.
func TestFailoverWithoutASearchReachesANewProcessAtTheLostEndpoint(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleetWithOptions(t, 2, Options{Failover: true, FreshBrokerConnection: true, Proxy: startFakeProxy(t, relayOnlyTLS)})
		restarted := fleet.gateways[1]
		lost := restarted.describe(2)
		lost.Incarnation += 1000
		fleet.broker.verdict.Store(signVerdict(t, fleet.control, lost.Incarnation))
		fleet.leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{restarted.getEndpoint()}, GatewayCount: 1})
		fleet.leg.sendMessage(frame.TypeFailoverTicket, &ovgatev1.Signed{})
		fleet.leg.sendMessage(frame.TypeRedirect, lost)
		for {
			leg, attach := restarted.acceptAttach()
			if attach.Failover.GetLostHolder() == lost.Incarnation {
				restarted.sendAttached(leg, attach, fleet.key)
				restarted.requireDownload(leg)
				return
			}
			leg.Close()
		}
	})
}
