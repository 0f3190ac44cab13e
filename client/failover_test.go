package client

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// gatewayFailure is the behavior of a gateway that has received a ticket and does not open the session.
type gatewayFailure struct {
	pausedFor, silentFor time.Duration
	end                  func(*gatewayLeg)
}

func waitForClientReset(leg *gatewayLeg) { _, _ = io.Copy(io.Discard, leg) }

func refuseTicket(leg *gatewayLeg) {
	leg.sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE})
}

// The sequences with a pause were recorded in a soak test (journal/client-failover.md).
func TestDialOutlastsGatewayFailuresInTurn(t *testing.T) {
	t.Parallel()
	const connectLatency, ms = 1200 * time.Millisecond, time.Millisecond
	reset := (*gatewayLeg).reset
	for name, test := range map[string]struct {
		isFirstOfferFrozen bool
		failures           []gatewayFailure
	}{
		"frozen offer, pause and silence": {true, []gatewayFailure{{2800 * ms, 0, waitForClientReset}}},
		"frozen offer, pause and loss":    {true, []gatewayFailure{{6700 * ms, 0, reset}}},
		"two losses during pauses":        {false, []gatewayFailure{{5700 * ms, 0, reset}, {1850 * ms, 0, reset}}},
		"pause, freeze and stale ticket":  {false, []gatewayFailure{{2300 * ms, 3100 * ms, reset}, {0, 0, refuseTicket}}},
		"frozen offer and silence":        {true, []gatewayFailure{{0, 0, waitForClientReset}}},
		"three freezes":                   {false, slices.Repeat([]gatewayFailure{{0, 3100 * ms, reset}}, 3)},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			cluster := newFakeCluster(t)
			first := cluster.offer
			if test.isFirstOfferFrozen {
				first = &ovgatev1.Offer{Endpoint: listenFake(t, "tcp").Addr().String()}
			}
			cluster.broker.tickets.Offers = []*ovgatev1.Offer{first, cluster.offer, cluster.offer}
			client := cluster.newClient(Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if network == "tcp" && address != cluster.broker.address {
					select {
					case <-time.After(connectLatency):
					case <-ctx.Done():
					}
				}
				return dialFake(ctx, network, address)
			}})
			client.gatewayLatency.nanoseconds.Store(int64(connectLatency))
			results := cluster.startDial(t.Context(), client)
			for _, failure := range test.failures {
				leg := cluster.acceptTicket()
				for start := time.Now(); time.Since(start) < failure.pausedFor; time.Sleep(250 * ms) {
					leg.send(encodeFrame(frame.TypePaused, nil))
				}
				time.Sleep(failure.silentFor)
				failure.end(leg)
			}
			cluster.finishDial(results)
		})
	}
}

func TestConnectTimeoutRestartsAreLimited(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const connectTimeout = 2 * time.Second
		cluster := newFakeCluster(t)
		results := cluster.startDial(t.Context(), cluster.newClient(Options{ConnectTimeout: connectTimeout}))
		for range maxRestartCount + 1 {
			leg := cluster.acceptTicket()
			time.Sleep(connectTimeout)
			leg.reset()
		}
		expectCode(t, receive(t, results).err, CodeIngressUnavailable)
	})
}

func TestDialRequestsNewOffersIfTheRemainingOnesAreSilent(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		client := cluster.newClient(Options{ConnectTimeout: attemptTimeout})
		cluster.broker.tickets.Offers = []*ovgatev1.Offer{cluster.offer, {Endpoint: listenFake(t, "tcp").Addr().String()}}
		// The broker's handshake must not count as its latency.
		cluster.openSession(client)
		results := cluster.startDial(t.Context(), client)
		refuseTicket(cluster.acceptTicket())
		cluster.finishDial(results)
	})
}

func TestRefusalWithRetryDelayIsNotSentToOtherBrokers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		refusal := newRefusal(connect.CodeUnavailable, "overloaded")
		detail, err := connect.NewErrorDetail(&ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE, RetryAfterMs: 500})
		check(t, err)
		refusal.AddDetail(detail)
		client := cluster.newClient(Options{}, cluster.startBroker(refusal).address, cluster.broker.address)
		client.brokers.brokers[1].recordFailure()
		client.brokers.latency.nanoseconds.Store(int64(maxHedgeDelay))
		_, err = client.DialOnce(t.Context(), testTarget)
		expectCode(t, err, CodeIngressUnavailable)
		if count := cluster.broker.connectionCount.Load(); count != 0 {
			t.Fatalf("the second broker had %d connections, expected 0", count)
		}
	})
}

// cancellingContext has an error from isCancelled on, and has not yet told anyone. A real context is
// in that state while it cancels its children in turn.
type cancellingContext struct {
	context.Context
	isCancelled atomic.Bool
}

func (ctx *cancellingContext) Err() error {
	if ctx.isCancelled.Load() {
		return context.Canceled
	}
	return nil
}

func TestCancellationAtTheAttemptsDeadlineResetsTheSession(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, ctx := newFakeCluster(t), &cancellingContext{Context: context.Background()}
		results := cluster.startDial(ctx, cluster.newClient(Options{}))
		leg := cluster.acceptTicket()
		ctx.isCancelled.Store(true)
		if err := receive(t, results).err; !errors.Is(err, context.Canceled) {
			t.Fatalf("got error %v, expected the cancellation", err)
		}
		if _, err := io.ReadAll(leg); err == nil {
			t.Fatal("the gateway read EOF, expected a reset")
		}
	})
}
