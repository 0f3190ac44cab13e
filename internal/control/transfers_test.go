package control

import (
	"context"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

const movingSessionID = "0123456789abcdef"

// sessionPresence is what a gateway has of the moving session when it answers.
type sessionPresence int

const (
	absent sessionPresence = iota
	inTransfer
	held
)

// scriptedGateway answers each listing or deletion with the next element of script, and repeats the last.
type scriptedGateway struct {
	ovgatev1connect.UnimplementedGatewayServiceHandler
	script        []sessionPresence
	transferCount uint32
	callCount     atomic.Int32
}

func (gateway *scriptedGateway) getPresence(callCount int32) sessionPresence {
	return gateway.script[min(int(callCount), len(gateway.script)-1)]
}

func (gateway *scriptedGateway) countArrivals(presence sessionPresence) uint64 {
	if gateway.transferCount > 0 && presence != absent {
		return 1
	}
	return 0
}

func (gateway *scriptedGateway) GetLoad(context.Context, *ovgatev1.GetLoadRequest) (*ovgatev1.GetLoadResponse, error) {
	return &ovgatev1.GetLoadResponse{TransferStatus: &ovgatev1.TransferStatus{ArrivalCount: gateway.countArrivals(gateway.getPresence(gateway.callCount.Load()))}}, nil
}

func (gateway *scriptedGateway) ListSessions(context.Context, *ovgatev1.ListSessionsRequest) (*ovgatev1.ListSessionsResponse, error) {
	presence := gateway.getPresence(gateway.callCount.Add(1) - 1)
	response := &ovgatev1.ListSessionsResponse{ArrivalCount: gateway.countArrivals(presence)}
	if presence != absent {
		response.Sessions = []*ovgatev1.Session{{Id: movingSessionID, TransferCount: gateway.transferCount}}
	}
	return response, nil
}

func (gateway *scriptedGateway) DeleteSession(context.Context, *ovgatev1.DeleteSessionRequest) (*ovgatev1.DeleteSessionResponse, error) {
	switch gateway.getPresence(gateway.callCount.Add(1) - 1) {
	case absent:
		return nil, connect.NewError(connect.CodeNotFound, nil)
	case inTransfer:
		return nil, connect.NewError(connect.CodeAborted, nil)
	}
	return &ovgatev1.DeleteSessionResponse{}, nil
}

func TestSessionInTransferIsListedOnceAndDeleted(t *testing.T) {
	for name, test := range map[string]struct{ source, successor []sessionPresence }{
		"between the two answers": {[]sessionPresence{absent}, []sessionPresence{absent, held}},
		"on both gateways":        {[]sessionPresence{inTransfer}, []sessionPresence{inTransfer, inTransfer, inTransfer, inTransfer, held}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 1, nil)
			source, successor := &scriptedGateway{script: test.source}, &scriptedGateway{script: test.successor, transferCount: 1}
			cluster.startGatewayWithService("gateway-0", source)
			cluster.startGatewayWithService("gateway-1", successor)
			operator := cluster.newOperator(0)
			listed, err := operator.ListSessions(t.Context(), &ovgatev1.ListSessionsRequest{})
			if err != nil || len(listed.Sessions) != 1 || listed.Sessions[0].TransferCount != 1 {
				t.Errorf("the listing is %v with error %v, expected only the successor's row", listed, err)
			}
			source.callCount.Store(0)
			successor.callCount.Store(0)
			requireSuccess(t, getError(operator.DeleteSession(t.Context(), &ovgatev1.DeleteSessionRequest{Id: movingSessionID})))
		})
	}
}
