package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const (
	// maxHostWaitCount leaves about half of a pooled connection's HTTP/2 streams to the Client's other dials.
	maxHostWaitCount = 128
	// hostWaitTimeout is the 5 s for which a broker holds a request, and the time for its answer to arrive.
	hostWaitTimeout = 6 * time.Second
)

// waitForHost reports whether state.refusingBroker has announced, before state.deadline, that a
// request for tickets may now succeed. The calls are not hedged, since their silence is expected.
func (client *Client) waitForHost(ctx context.Context, target Target, state *dialState) bool {
	pool := client.brokers
	defer pool.hostWaitCount.Add(-1)
	if pool.hostWaitCount.Add(1) > maxHostWaitCount {
		return false
	}
	ctx = withRoute(ctx, route{credential: client.credential, broker: state.refusingBroker})
	request := &ovgatev1.WaitForHostRequest{Refused: client.newTicketRequest(target)}
	for readClock() < state.deadline {
		callCtx, cancel := context.WithTimeout(ctx, min(hostWaitTimeout, state.deadline-readClock()))
		response, err := pool.service.WaitForHost(callCtx, request)
		cancel()
		if err != nil {
			if !connect.IsWireError(err) && ctx.Err() == nil && readClock() < state.deadline {
				state.refusingBroker.recordFailure()
			}
			return false
		}
		if !response.TimedOut {
			return true
		}
	}
	return false
}
