package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// resetLimit is the promised time from a gateway's crash to its clients' resets.
const resetLimit = 5 * time.Second

// measureReset returns the time from start until the session has ended with gateway_lost.
func (fleet *fakeFleet) measureReset(t *testing.T, start time.Time) time.Duration {
	t.Helper()
	fleet.requireGatewayLost(t, start, time.Minute)
	return time.Since(start)
}

// crashHolderSilently leaves the first gateway's connection open, and issues its verdict after verdictSilence.
func (fleet *fakeFleet) crashHolderSilently() {
	fleet.gateways[0].isDown.Store(true)
	fleet.transferLimit.Store(1)
	fleet.isTransferCountFinal.Store(true)
	time.AfterFunc(verdictSilence, func() { fleet.gateways[0].issueVerdict(false) })
}

// lostWitnesses selects the first lostCount distinct addresses that a client tries.
type lostWitnesses struct {
	lostCount int
	mutex     sync.Mutex
	addresses []string
}

func (lost *lostWitnesses) isLost(address string) bool {
	lost.mutex.Lock()
	defer lost.mutex.Unlock()
	if len(lost.addresses) < lost.lostCount && !slices.Contains(lost.addresses, address) {
		lost.addresses = append(lost.addresses, address)
	}
	return slices.Contains(lost.addresses, address)
}

// The fake gateways answer no datagram, and the client has had an answer to one before.
func TestKnownBugUnnoticedLossOfUDPDelaysAReset(t *testing.T) {
	for lostCount, expectsDelay := range map[int]bool{0: false, 4: true} {
		runSubtestInBubble(t, fmt.Sprint(lostCount), func(t *testing.T) {
			var crashed atomic.Pointer[fakeFleet]
			lost := &lostWitnesses{lostCount: lostCount}
			fleet := newFakeFleetWithOptions(t, 16, Options{FreshBrokerConnection: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if fleet := crashed.Load(); fleet != nil && network == "tcp" && (address == fleet.broker.address || address == fleet.offer.Endpoint || lost.isLost(address)) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return dialFake(ctx, network, address)
			}})
			fleet.conn.monitor.passesDatagrams.Store(true)
			crashed.Store(fleet)
			fleet.crashHolderSilently()
			if delay := fleet.measureReset(t, time.Now()); (delay > resetLimit) != expectsDelay {
				t.Errorf("the reset came after %s, expected more than %s: %t; if the bug is fixed, update the known issues", delay, resetLimit, expectsDelay)
			}
		})
	}
}

func TestKnownBugFourLostWitnessesAfterACongestionDelayAReset(t *testing.T) {
	for lostCount, expectsDelay := range map[int]bool{3: false, 4: true} {
		runSubtestInBubble(t, fmt.Sprint(lostCount), func(t *testing.T) {
			network, lost := &lateNetwork{}, &lostWitnesses{lostCount: lostCount}
			var isCongested atomic.Bool
			fleet := newFakeFleetWithOptions(t, 32, Options{DialContext: func(ctx context.Context, protocol, address string) (net.Conn, error) {
				if isCongested.Load() && protocol == "udp" && address != network.fleet.offer.Endpoint && lost.isLost(address) {
					address = ""
				}
				return network.dialSocket(ctx, protocol, address)
			}})
			pacer := fleet.conn.monitor.pacer
			pacer.mutex.Lock()
			network.fleet, pacer.newestSample = fleet, latencySample{maxLatency, readClock() - maxLatency, readClock()}
			pacer.mutex.Unlock()
			pacer.passesDatagrams.Store(true)
			isCongested.Store(true)
			fleet.crashHolderSilently()
			if delay := fleet.measureReset(t, time.Now()); (delay > resetLimit) != expectsDelay {
				t.Errorf("the reset came after %s, expected more than %s: %t; if the bug is fixed, update the known issues", delay, resetLimit, expectsDelay)
			}
		})
	}
}

func TestKnownBugOfflineClientGetsNoResetAfterTheLossOfAllNodes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const clientTimeout = 20 * time.Second
		network := &outageNetwork{}
		fleet := newFakeFleetWithOptions(t, 3, Options{DialContext: network.dialSocket, FreshBrokerConnection: true, ClientTimeout: clientTimeout})
		network.isDown.Store(true)
		time.Sleep(minAbsence)
		fleet.broker.refusal.Store(newRefusal(connect.CodeUnavailable, "down"))
		for _, gateway := range fleet.gateways {
			gateway.listener.Close()
		}
		fleet.leg.reset()
		network.isDown.Store(false)
		if time.Sleep(clientTimeout); GetCode(fleet.conn.Err()) != CodeClientTimeout || len(fleet.warnings) == 0 {
			t.Errorf("the session has error %v after %d warnings, expected a warning and client_timeout; if the bug is fixed, update the known issues", fleet.conn.Err(), len(fleet.warnings))
		}
	})
}

func TestKnownBugReplacedProcessDelaysTheEndOfASearch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 2)
		// The replaced process is listed with the client port on which its successor answers.
		replaced := &fakeGateway{fleet: fleet, incarnation: 99, listener: fleet.gateways[1].listener}
		fleet.mutex.Lock()
		fleet.gateways = append(fleet.gateways, replaced)
		fleet.mutex.Unlock()
		fleet.gateways[0].issueVerdict(true)
		fleet.leg.reset()
		if time.Sleep(time.Minute); fleet.conn.Err() != nil {
			t.Fatalf("the session has ended with %v, expected it to wait for the replaced process; if the bug is fixed, update the known issues", fleet.conn.Err())
		}
		replaced.issueVerdict(true)
		receive(t, fleet.conn.Done())
	})
}

// The gateway cannot tell the end of such a connection from that of a live client's attempt.
func TestKnownBugThirdUnansweredAttachAllowsNoReattachTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		gateway := newFakeFleet(t, 1).gateways[0]
		for index, expected := range []bool{true, true, false} {
			if _, attach := gateway.acceptAttach(); attach.KeepsConnection != expected {
				t.Errorf("Attach frame %d has KeepsConnection %t, expected %t; if the bug is fixed, update the known issues", index, attach.KeepsConnection, expected)
			}
		}
	})
}

// startRelayingProxy answers a CONNECT request for which isReachable reports true, and no other.
func startRelayingProxy(t *testing.T, isReachable func(address string) bool) func(*http.Request) (*url.URL, error) {
	return startFakeProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		if !isReachable(request.Host) {
			<-request.Context().Done()
			return
		}
		server, err := dialFake(request.Context(), "tcp", request.Host)
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		defer server.Close()
		tunnel, input, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		_, _ = io.WriteString(tunnel, "HTTP/1.1 200 OK\r\n\r\n") // The read reports a closed tunnel.
		go func() {
			defer tunnel.Close()
			_, _ = io.Copy(tunnel, server)
		}()
		_, _ = io.Copy(server, input)
	})
}

// startFakeProxy returns an Options.Proxy.
func startFakeProxy(t *testing.T, handler http.HandlerFunc) func(*http.Request) (*url.URL, error) {
	proxy := newServer(t, listenFake(t, "tcp"), handler)
	proxy.Start()
	return http.ProxyURL(&url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()})
}

func TestKnownBugRestartedGatewayResetsAProxiedClientLate(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var onlyEndpoint atomic.Pointer[string]
		fleet := newFakeFleetWithOptions(t, 3, Options{FreshBrokerConnection: true, Proxy: startRelayingProxy(t, func(address string) bool {
			return onlyEndpoint.Load() == nil || address == *onlyEndpoint.Load()
		})})
		onlyEndpoint.Store(&fleet.offer.Endpoint)
		// The port refuses connections until the new process has bound it.
		listener, _ := fakeListeners.LoadAndDelete(fleet.offer.Endpoint)
		time.AfterFunc(1500*time.Millisecond, func() { fakeListeners.Store(fleet.offer.Endpoint, listener) })
		fleet.mutex.Lock()
		fleet.gateways[0].incarnation = 200
		fleet.mutex.Unlock()
		fleet.leg.reset()
		if delay := fleet.measureReset(t, time.Now()); delay <= resetLimit {
			t.Errorf("the reset came after %s, expected more than %s; if the bug is fixed, update the known issues", delay, resetLimit)
		}
	})
}

// The witnesses state no count of transfers, as those of 0.2.0.
func TestKnownBugSlowSuccessorOfAnUnknownTransferLosesTheSession(t *testing.T) {
	for delay, expectsLoss := range map[time.Duration]bool{100 * time.Millisecond: false, 700 * time.Millisecond: true} {
		runSubtestInBubble(t, delay.String(), func(t *testing.T) {
			fleet, _ := startLateFleet(t, 3, time.Millisecond, Options{})
			successor := fleet.gateways[2]
			successor.trace.Store(frame.TraceHeld)
			successor.onTrace.Store(new(func() { time.Sleep(delay) }))
			fleet.gateways[0].issueVerdict(false)
			if !expectsLoss {
				successor.adoptSession()
			} else if time.Sleep(2 * resetLimit); GetCode(fleet.conn.Err()) != CodeGatewayLost {
				t.Errorf("the session has error %v, expected gateway_lost; if the bug is fixed, update the known issues", fleet.conn.Err())
			}
		})
	}
}

// The other gateways refuse TCP connections, and answer datagrams.
func TestKnownBugLastSearchDelaysTheEndOfAFailedFailover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		measureLoss := func(options Options) time.Duration {
			fleet, _ := startLateFleet(t, 4, 40*time.Millisecond, options)
			witnesses := &ovgatev1.Witnesses{GatewayCount: 3}
			for _, gateway := range fleet.gateways[1:] {
				witnesses.Endpoints = append(witnesses.Endpoints, gateway.getEndpoint())
				gateway.listener.Close()
			}
			fleet.leg.sendMessage(frame.TypeWitnesses, witnesses)
			fleet.leg.sendMessage(frame.TypeFailoverTicket, &ovgatev1.Signed{})
			fleet.gateways[0].isDown.Store(true)
			time.AfterFunc(verdictSilence, func() { fleet.gateways[0].issueVerdict(false) })
			return fleet.measureReset(t, time.Now())
		}
		without, with := measureLoss(Options{}), measureLoss(Options{Failover: true})
		if with <= without+model.FailoverTimeout {
			t.Errorf("the session ended after %s with failover and %s without, expected a difference of more than %s; if the bug is fixed, update the known issues", with, without, model.FailoverTimeout)
		}
	})
}
