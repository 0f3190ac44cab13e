package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// relayOnlyTLS answers a CONNECT request, and ends the tunnel unless it starts with a TLS handshake record.
func relayOnlyTLS(writer http.ResponseWriter, request *http.Request) {
	const handshakeRecordType = 22
	tunnel, input, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer tunnel.Close()
	_, _ = io.WriteString(tunnel, "HTTP/1.1 200 OK\r\n\r\n") // The read reports a closed tunnel.
	if first, err := input.Peek(1); err != nil || first[0] != handshakeRecordType {
		return
	}
	server, err := dialFake(context.Background(), "tcp", request.Host)
	if err != nil {
		return
	}
	defer server.Close()
	go func() {
		defer tunnel.Close()
		_, _ = io.Copy(tunnel, server)
	}()
	_, _ = io.Copy(server, input)
}

func TestSessionReattachesBehindAProxyThatPassesOnlyTLS(t *testing.T) {
	for name, limit := range map[string]time.Duration{"reset": time.Second, "silence": silenceThreshold + time.Second} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			proxy := newServer(t, listenFake(t, "tcp"), http.HandlerFunc(relayOnlyTLS))
			proxy.Start()
			fleet := newFakeFleetWithOptions(t, 3, Options{FreshBrokerConnection: true, Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()})})
			start := time.Now()
			if name == "reset" {
				fleet.leg.reset()
			}
			if fleet.gateways[0].adoptSession(); time.Since(start) > limit {
				t.Errorf("the session continued after %s, expected at most %s", time.Since(start), limit)
			}
		})
	}
}

func TestSearchFindsTheSessionOnASlowRouteWithoutUDP(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 1200 * time.Millisecond} {
		runSubtestInBubble(t, roundTrip.String(), func(t *testing.T) {
			var isSlow atomic.Bool
			fleet := newFakeFleetWithOptions(t, 3, Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if isSlow.Load() {
					return newSlowDialer("tcp", roundTrip, roundTrip)(ctx, network, address)
				}
				return dialFake(ctx, network, address)
			}})
			isSlow.Store(true)
			fleet.hasSinglePage.Store(true)
			fleet.gateways[2].trace.Store(frame.TraceHeld)
			fleet.gateways[0].issueVerdict(true)
			fleet.gateways[2].adoptSession()
		})
	}
}

// The holder may have moved the session before its restart, and only a witness or the search shows that.
func TestReplacedHolderEndsNoSearchBeforeAWitnessAnswers(t *testing.T) {
	const resetAt = time.Minute
	for name, test := range map[string]struct {
		evidence evidence
		duration time.Duration
	}{
		"no witness":       {evidence{}, longSearchTimeout},
		"missed heartbeat": {evidence{missedAt: resetAt + minWitnessSilence}, shortSearchTimeout},
		"verdict":          {evidence{isDead: true}, shortSearchTimeout},
	} {
		state := &silence{cause: causeReset, heardAt: resetAt, addedAt: resetAt, canReattach: true}
		state.recordRefusal(resetAt, resetAt, refusalByReplacement)
		if state.hasSearchEnded(resetAt+test.duration-1, test.evidence) || !state.hasSearchEnded(resetAt+test.duration, test.evidence) {
			t.Errorf("%s: the search did not end after exactly %s", name, test.duration)
		}
	}
}
