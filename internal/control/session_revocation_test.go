package control

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// evasiveGateway lacks a moving session whenever it is asked. The session passes through it once it has the revocation.
type evasiveGateway struct {
	scriptedGateway
	hasRevocation atomic.Bool
}

func (gateway *evasiveGateway) ApplyRevocations(_ context.Context, request *ovgatev1.ApplyRevocationsRequest) (*ovgatev1.ApplyRevocationsResponse, error) {
	isMovingSession := fmt.Sprintf("%016x", request.Revocation.GetSessionId()) == movingSessionID
	return &ovgatev1.ApplyRevocationsResponse{HasSelectedSession: isMovingSession && gateway.hasRevocation.Swap(true)}, nil
}

func TestDeletionEndsASessionThatMovesBetweenAllAnswers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, nil)
	cluster.startGatewayWithService("gateway-0", &evasiveGateway{scriptedGateway: scriptedGateway{script: []sessionPresence{absent}}})
	operator := cluster.newOperator(0)
	requireSuccess(t, getError(operator.DeleteSession(t.Context(), &ovgatev1.DeleteSessionRequest{Id: movingSessionID})))
	requireCode(t, "another session's deletion", getError(operator.DeleteSession(t.Context(), &ovgatev1.DeleteSessionRequest{Id: "ffffffffffffffff"})), connect.CodeNotFound)
}
