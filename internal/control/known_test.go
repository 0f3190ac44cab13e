package control

import (
	"context"
	"fmt"
	"sync"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// alternatingSession moves to the other of two gateways just before its holder answers a listing.
type alternatingSession struct {
	mutex                           sync.Mutex
	holderIndex, remainingMoveCount int
	arrivalCounts                   [2]uint64
}

type alternatingGateway struct {
	ovgatev1connect.UnimplementedGatewayServiceHandler
	index   int
	session *alternatingSession
}

func (gateway alternatingGateway) GetLoad(context.Context, *ovgatev1.GetLoadRequest) (*ovgatev1.GetLoadResponse, error) {
	gateway.session.mutex.Lock()
	defer gateway.session.mutex.Unlock()
	return &ovgatev1.GetLoadResponse{TransferStatus: &ovgatev1.TransferStatus{ArrivalCount: gateway.session.arrivalCounts[gateway.index]}}, nil
}

func (gateway alternatingGateway) ListSessions(context.Context, *ovgatev1.ListSessionsRequest) (*ovgatev1.ListSessionsResponse, error) {
	session := gateway.session
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if session.holderIndex == gateway.index && session.remainingMoveCount > 0 {
		session.holderIndex, session.remainingMoveCount = 1-gateway.index, session.remainingMoveCount-1
		session.arrivalCounts[session.holderIndex]++
	}
	response := &ovgatev1.ListSessionsResponse{ArrivalCount: session.arrivalCounts[gateway.index]}
	if session.holderIndex == gateway.index {
		response.Sessions = []*ovgatev1.Session{{Id: movingSessionID}}
	}
	return response, nil
}

func TestKnownBugListingMissesASessionThatKeepsMoving(t *testing.T) {
	t.Parallel()
	cluster, session := startCluster(t, 1, nil), &alternatingSession{}
	for index := range session.arrivalCounts {
		cluster.startGatewayWithService(fmt.Sprint("gateway-", index), alternatingGateway{index: index, session: session})
	}
	for moveCount, expectedCount := range map[int]int{1: 1, 20: 0} {
		session.mutex.Lock()
		session.remainingMoveCount = moveCount
		session.mutex.Unlock()
		listed, err := cluster.newOperator(0).ListSessions(t.Context(), &ovgatev1.ListSessionsRequest{})
		if err != nil || len(listed.Sessions) != expectedCount {
			t.Errorf("with up to %d moves, the listing is %v with error %v, expected %d sessions; if the bug is fixed, update the known issues", moveCount, listed, err, expectedCount)
		}
	}
}
