package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func TestFallbackTicketIsUnusedAfterARemoval(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change              func(*Client, *gatewayLeg)
		expectedTicketCount int32
	}{
		"no removal": {func(*Client, *gatewayLeg) {}, 1},
		"named by the gateway": {func(_ *Client, leg *gatewayLeg) {
			leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{LatestRevocationUnix: 1})
		}, 2},
		"named by a broker": {func(client *Client, _ *gatewayLeg) {
			client.applyRevocations([]*ovgatev1.Revocation{{Name: "gateway-1", IssuedBeforeUnix: 1}})
		}, 2},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			cluster := newFakeCluster(t)
			cluster.broker.tickets.Fallback = cluster.startGateway(admission.Config{})
			cluster.broker.tickets.Fallback.Incarnation++
			client := cluster.newClient(Options{})
			conn, leg := cluster.openSession(client)
			test.change(client, leg)
			leg.sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_GATEWAY_LOST})
			receive(t, conn.Done())
			cluster.openSession(client)
			if count := cluster.broker.ticketCount.Load(); count != test.expectedTicketCount {
				t.Errorf("the broker got %d requests, expected %d", count, test.expectedTicketCount)
			}
		})
	}
}

// The fallback ticket's gateway was in the same zone as the session's, and answers no SYN.
func TestSilentFallbackGatewayIsAbandonedBeforeTheHandshakeTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const lostEndpoint = "127.0.0.1:1"
		cluster, causes := newFakeCluster(t), make(chan error, 1)
		cluster.broker.tickets.Fallback = &ovgatev1.Offer{Endpoint: lostEndpoint, Incarnation: testIncarnation + 1}
		client := cluster.newClient(Options{ConnectTimeout: testTimeout, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != lostEndpoint {
				return dialFake(ctx, network, address)
			}
			<-ctx.Done()
			causes <- ctx.Err()
			return nil, ctx.Err()
		}})
		client.holdFallback(testTarget, cluster.broker.tickets, cluster.offer).storeTicket(0)
		cluster.openSession(client)
		if cause := receive(t, causes); !errors.Is(cause, context.Canceled) {
			t.Errorf("the TCP handshake ended with %v, expected a cancellation before fallbackTimeout", cause)
		}
	})
}

func TestFallbackTicketIsUsedOnASlowLink(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		cluster.broker.tickets.Fallback = cluster.startGateway(admission.Config{})
		cluster.broker.tickets.Fallback.Incarnation++
		client := cluster.newClient(Options{ConnectTimeout: testTimeout, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			time.Sleep(minHedgeDelay + 100*time.Millisecond)
			return dialFake(ctx, network, address)
		}})
		fallback := client.holdFallback(testTarget, cluster.broker.tickets, cluster.offer)
		fallback.handshakeTime = time.Second
		fallback.storeTicket(0)
		cluster.openSession(client)
		if count := cluster.broker.ticketCount.Load(); count != 0 {
			t.Errorf("the broker got %d requests, expected 0", count)
		}
	})
}

func TestEarlyDataIsRepeatedOnlyIfDiscarded(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		client, results := cluster.newClient(Options{}), make(chan error, 1)
		go func() {
			_, _, err := client.DialEarly(t.Context(), testTarget, func(buffer []byte) int { return copy(buffer, "request") })
			results <- err
		}()
		lost := &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_GATEWAY_LOST}
		paused := cluster.acceptTicket()
		paused.send(encodeFrame(frame.TypePaused, nil))
		paused.sendMessage(frame.TypeReset, lost)
		cluster.acceptTicket().reset()
		expectCode(t, receive(t, results), CodeGatewayLost)
	})
}

// The second gateway's wait for the guest would end after the attempt.
func TestEarlyDataDoesNotHideAnUnansweredSYN(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		cluster.broker.tickets.Offers = append(cluster.broker.tickets.Offers, cluster.startGateway(admission.Config{}))
		client, results := cluster.newClient(Options{}), make(chan error, 1)
		go func() {
			_, _, err := client.DialEarly(t.Context(), testTarget, func(buffer []byte) int { return copy(buffer, "request") })
			results <- err
		}()
		first := cluster.acceptTicket()
		time.Sleep(5 * time.Second)
		first.sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_REFUSED, Cause: ovgatev1.FailureCause_FAILURE_CAUSE_SYN_UNANSWERED})
		cluster.acceptTicket()
		expectCode(t, receive(t, results), CodeConnectionRefused)
	})
}

func TestShortWaitForAnAnswerDoesNotRestartTheTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		client, state := cluster.newClient(Options{}), &dialState{hasRefusal: true}
		conn, err := client.connectGateway(t.Context(), cluster.offer, gatewayPlan{tickets: cluster.broker.tickets}, nil)
		check(t, err)
		expectCode(t, client.presentTicket(t.Context(), conn, cluster.offer.Ticket, nil, state), CodeIngressUnavailable)
		if state.deadline != 0 {
			t.Errorf("the dial's deadline has moved to %v", state.deadline)
		}
	})
}

func TestLateTicketHasTimeForItsAnswer(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		client, results := cluster.newClient(Options{}), make(chan *Error, 1)
		conn, err := client.connectGateway(t.Context(), cluster.offer, gatewayPlan{tickets: cluster.broker.tickets}, nil)
		check(t, err)
		defer conn.Abort()
		go func() {
			results <- client.presentTicket(t.Context(), conn, cluster.offer.Ticket, nil, &dialState{attemptDeadline: readClock()})
		}()
		cluster.acceptTicket().sendMessage(frame.TypeOpened, &ovgatev1.Opened{})
		if failure := receive(t, results); failure != nil {
			t.Errorf("a ticket at the attempt's deadline failed: %v", failure)
		}
	})
}

// Nothing reads a standby connection, and its ticket lists the backends of its time.
func TestStaleStandbyFallsBackToABroker(t *testing.T) {
	t.Parallel()
	for name, failStandby := range map[string]func(*gatewayLeg){
		"gateway has ended": (*gatewayLeg).reset,
		"backend refuses": func(leg *gatewayLeg) {
			leg.sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_REFUSED})
		},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			cluster := newFakeCluster(t)
			client, results := cluster.newClient(Options{}), make(chan dialResult, 1)
			conn, err := client.connectGateway(t.Context(), cluster.offer, gatewayPlan{tickets: cluster.broker.tickets}, nil)
			check(t, err)
			group := &standbyGroup{ready: make(chan *standby, 1), cancel: func() {}}
			group.ready <- &standby{conn: conn, tickets: &ovgatev1.IssueTicketsResponse{Standby: cluster.offer}, openTimeout: resultTimeout}
			client.standbys.groups[client.computeTicketKey(testTarget)] = group
			go func() {
				conn, _, err := client.DialEarly(t.Context(), testTarget, func(buffer []byte) int { return copy(buffer, "request") })
				results <- dialResult{conn, err}
			}()
			failStandby(cluster.acceptTicket())
			cluster.finishDial(results)
		})
	}
}
