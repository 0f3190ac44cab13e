package client

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

// waitingBroker refuses its first request for tickets, and answers each WaitForHost with the next of answers.
type waitingBroker struct {
	*fakeBroker
	retryAfterMs uint32
	hasRefused   atomic.Bool
	// answers is closed to fail the calls.
	answers chan *ovgatev1.WaitForHostResponse
}

func (broker *waitingBroker) IssueTickets(ctx context.Context, request *ovgatev1.IssueTicketsRequest) (*ovgatev1.IssueTicketsResponse, error) {
	if broker.hasRefused.Swap(true) {
		return broker.fakeBroker.IssueTickets(ctx, request)
	}
	refusal := newRefusal(connect.CodeUnavailable, "no gateway covers the VM")
	detail, err := connect.NewErrorDetail(&ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE, RetryAfterMs: broker.retryAfterMs, AcceptsWait: true})
	if err != nil {
		return nil, err
	}
	refusal.AddDetail(detail)
	return nil, refusal
}

func (broker *waitingBroker) WaitForHost(context.Context, *ovgatev1.WaitForHostRequest) (*ovgatev1.WaitForHostResponse, error) {
	if answer := <-broker.answers; answer != nil {
		return answer, nil
	}
	return nil, errors.New("the broker holds no more requests")
}

func TestDialContinuesAfterItsWaitForTheHost(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		retryAfterMs uint32
		answers      []*ovgatev1.WaitForHostResponse
	}{
		"the host returns before the retry delay": {3600000, []*ovgatev1.WaitForHostResponse{{TimedOut: true}, {TimedOut: true}, {}}},
		"the wait fails": {1, []*ovgatev1.WaitForHostResponse{{TimedOut: true}}},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			cluster := newFakeCluster(t)
			broker := &waitingBroker{fakeBroker: cluster.broker, retryAfterMs: test.retryAfterMs, answers: make(chan *ovgatev1.WaitForHostResponse, len(test.answers))}
			for _, answer := range test.answers {
				broker.answers <- answer
			}
			close(broker.answers)
			mux := http.NewServeMux()
			mux.Handle(ovgatev1connect.NewBrokerServiceHandler(broker))
			server := newServer(t, cluster.listen(), mux)
			server.TLS = cluster.control.NewServerTLS("http/1.1")
			server.StartTLS()
			cluster.openSession(cluster.newClient(Options{ConnectTimeout: testTimeout, FreshBrokerConnection: true}, server.Listener.Addr().String()))
			if count := len(broker.answers); count != 0 {
				t.Errorf("%d answers remain, expected the client to wait until the last", count)
			}
		})
	}
}
