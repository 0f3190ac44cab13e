package client

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// measureAttach returns the time until gateway has an Attach frame.
func (gateway *fakeGateway) measureAttach() time.Duration {
	start := time.Now()
	gateway.acceptAttach()
	return time.Since(start)
}

func TestKnownBugProxyThatPassesOnlyTLSHidesAMovedSession(t *testing.T) {
	for _, passesOnlyTLS := range []bool{false, true} {
		runSubtestInBubble(t, fmt.Sprint(passesOnlyTLS), func(t *testing.T) {
			options := Options{FreshBrokerConnection: true, Proxy: startRelayingProxy(t, func(string) bool { return true })}
			if passesOnlyTLS {
				options.Proxy = startFakeProxy(t, relayOnlyTLS)
			}
			fleet := newFakeFleetWithOptions(t, 2, options)
			holder, successor := fleet.gateways[0], fleet.gateways[1]
			successor.trace.Store(frame.TraceHeld)
			holder.issueVerdict(true)
			holder.listener.Close()
			fleet.broker.verdict.Store(fleet.verdicts[holder.incarnation])
			fleet.leg.reset()
			if !passesOnlyTLS {
				successor.adoptSession()
			} else if time.Sleep(time.Minute); len(successor.legs) > 0 {
				t.Error("the client has connected to the successor, expected no connection; if the bug is fixed, update the known issues")
			}
		})
	}
}

// The first choice's kernel accepts the connection, and its process answers nothing.
func TestKnownBugFrozenFirstChoiceDelaysAFailover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		network, lost := &lateNetwork{}, &lostWitnesses{lostCount: 1}
		frozen, live := listenFake(t, "tcp").Addr().String(), atomic.Pointer[string]{}
		fleet := newFakeFleetWithOptions(t, 4, Options{Failover: true, FreshBrokerConnection: true, DialContext: func(ctx context.Context, protocol, address string) (net.Conn, error) {
			// All other witnesses' connections arrive at one listener, so the client's random choice does not matter.
			if endpoint := live.Load(); endpoint != nil && protocol == "tcp" && address != network.fleet.offer.Endpoint && address != network.fleet.broker.address {
				if lost.isLost(address) {
					return dialFake(ctx, protocol, frozen)
				}
				return dialFake(ctx, protocol, *endpoint)
			}
			return network.dialSocket(ctx, protocol, address)
		}})
		network.fleet = fleet
		fleet.conn.monitor.passesDatagrams.Store(true)
		witnesses := &ovgatev1.Witnesses{GatewayCount: 3}
		for _, gateway := range fleet.gateways[1:] {
			witnesses.Endpoints = append(witnesses.Endpoints, gateway.getEndpoint())
		}
		fleet.leg.sendMessage(frame.TypeWitnesses, witnesses)
		fleet.leg.sendMessage(frame.TypeFailoverTicket, &ovgatev1.Signed{})
		live.Store(&witnesses.Endpoints[0])
		fleet.gateways[0].issueVerdict(false)
		if delay := fleet.gateways[1].measureAttach(); delay <= resetLimit {
			t.Errorf("the failover reached a live gateway after %s, expected more than %s; if the bug is fixed, update the known issues", delay, resetLimit)
		}
	})
}

// The monitor's timers fire late by the stop's duration.
func TestKnownBugShortStopOfTheProcessDelaysAFailover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet, _ := startFailoverFleet(t, 99)
		fleet.gateways[0].issueVerdict(false)
		time.Sleep(silenceThreshold)
		fleet.conn.monitor.recordLag(3 * time.Second)
		time.Sleep(resetLimit)
		for _, gateway := range fleet.gateways[1:] {
			if len(gateway.legs) > 0 {
				t.Errorf("%s has a connection %s after the stop, expected none; if the bug is fixed, update the known issues", gateway.name, resetLimit)
			}
		}
	})
}

func TestKnownBugMovedSessionWaitsForABrokerAfterAnAnnouncedRemoval(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 2)
		successor := fleet.gateways[1]
		fleet.broker.refusal.Store(newRefusal(connect.CodeUnavailable, "starting"))
		fleet.broker.revocation.Store(&ovgatev1.Revocation{Name: "gateway-9", IssuedBeforeUnix: math.MaxInt64})
		fleet.leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{successor.getEndpoint()}, GatewayCount: 1, LatestRevocationUnix: math.MaxInt64})
		fleet.gateways[0].requireDownload(fleet.leg)
		successor.trace.Store(frame.TraceHeld)
		fleet.gateways[0].issueVerdict(true)
		fleet.leg.reset()
		for time.Sleep(10 * time.Second); len(successor.legs) > 0; {
			if received, err := (<-successor.legs).readFrame(); err == nil {
				t.Fatalf("the successor has a frame of type %d without a broker's answer, expected none; if the bug is fixed, update the known issues", received.Type)
			}
		}
		fleet.broker.refusal.Store(nil)
		successor.adoptSession()
	})
}

// The fake gateways answer no datagram. The outage ends just after a TCP poll has left.
func TestKnownBugLossOfUDPDuringAnOutageDelaysTheReattachment(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		network := &outageNetwork{}
		var pollCount atomic.Int64
		var holder atomic.Pointer[string]
		fleet := newFakeFleetWithOptions(t, 3, Options{FreshBrokerConnection: true, DialContext: func(ctx context.Context, protocol, address string) (net.Conn, error) {
			if endpoint := holder.Load(); endpoint != nil && protocol == "tcp" && address == *endpoint {
				pollCount.Add(1)
			}
			return network.dialSocket(ctx, protocol, address)
		}})
		fleet.conn.monitor.passesDatagrams.Store(true)
		network.isDown.Store(true)
		time.Sleep(20 * time.Second)
		for holder.Store(&fleet.offer.Endpoint); pollCount.Load() == 0; {
			time.Sleep(queryInterval)
		}
		// A kernel repeats that poll's SYN for as long as its dial lasts.
		time.Sleep(attemptTimeout)
		network.isDown.Store(false)
		if delay := fleet.gateways[0].measureAttach(); delay <= 2*time.Second {
			t.Errorf("the session continued %s after the outage, expected more than 2s; if the bug is fixed, update the known issues", delay)
		}
	})
}

func TestKnownBugClientWithoutUDPIgnoresADeepQueue(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const roundTrip = 5 * time.Second
		var queuedEndpoint atomic.Pointer[string]
		var connectionCount atomic.Int64
		fleet := newFakeFleetWithOptions(t, 3, Options{FreshBrokerConnection: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if endpoint := queuedEndpoint.Load(); endpoint == nil || address != *endpoint || network != "tcp" {
				return dialFake(ctx, network, address)
			}
			connectionCount.Add(1)
			return newSlowDialer("tcp", roundTrip, roundTrip)(ctx, network, address)
		}})
		queuedEndpoint.Store(&fleet.offer.Endpoint)
		fleet.transferLimit.Store(1)
		fleet.setWitnessSilence(100 * time.Millisecond)
		time.Sleep(4 * roundTrip)
		connectionCount.Store(0)
		// A client with UDP polls once in maxPollInterval, with a single packet.
		if time.Sleep(time.Minute); connectionCount.Load() <= 2*int64(time.Minute/maxPollInterval) {
			t.Errorf("the gateway got %d connections in a minute, expected more than twice the polls of a client with UDP; if the bug is fixed, update the known issues", connectionCount.Load())
		}
	})
}

// After a move to a network with only IPv6, the route to the gateway's IPv4 address has no source.
func TestKnownBugChangeOfTheAddressFamilyWaitsForASilence(t *testing.T) {
	for source, expectsSilence := range map[netip.Addr]bool{netip.MustParseAddr("192.0.2.1"): false, {}: true} {
		runSubtestInBubble(t, source.String(), func(t *testing.T) {
			fleet, _ := startLateFleet(t, 1, time.Millisecond, Options{})
			watcher, c := &routeWatcher{findSource: func(netip.AddrPort) netip.Addr { return source }}, fleet.conn.getConnection()
			watcher.watchConnection(c)
			defer watcher.forgetConnection(c)
			if delay := fleet.gateways[0].measureAttach(); (delay >= silenceThreshold) != expectsSilence {
				t.Errorf("the session continued after %s, expected at least %s: %t; if the bug is fixed, update the known issues", delay, silenceThreshold, expectsSilence)
			}
		})
	}
}
