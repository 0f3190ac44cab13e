package control

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// unlistingGateway answers no listing, and deletes any session.
type unlistingGateway struct {
	ovgatev1connect.UnimplementedGatewayServiceHandler
}

func (unlistingGateway) ListSessions(context.Context, *ovgatev1.ListSessionsRequest) (*ovgatev1.ListSessionsResponse, error) {
	return nil, connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
}

func (unlistingGateway) DeleteSession(context.Context, *ovgatev1.DeleteSessionRequest) (*ovgatev1.DeleteSessionResponse, error) {
	return &ovgatev1.DeleteSessionResponse{}, nil
}

func TestKnownBugDeletionAtALateGatewayIsAuditedWithoutATenant(t *testing.T) {
	t.Parallel()
	cluster, records := startCluster(t, 1, nil), make(chan string, 1)
	cluster.stopAll()
	cluster.logger = slog.New(slog.NewTextHandler(logCallback(func(line []byte) {
		if record := string(line); strings.Contains(record, "event=change") && strings.Contains(record, "AdminService/DeleteSession") {
			select {
			case records <- record:
			default:
			}
		}
	}), nil))
	cluster.startNode(0)
	cluster.waitUntilReady()
	request := &ovgatev1.DeleteSessionRequest{Id: cluster.startGatewayWithService("gateway-0", unlistingGateway{}).session.Id}
	waitUntil(t, "the deletion", func() error { return getError(cluster.newOperator(0).DeleteSession(t.Context(), request)) })
	if record := <-records; !strings.Contains(record, ` tenant="" `) {
		t.Errorf("the record is %s, expected an empty tenant; if the bug is fixed, update the known issues", record)
	}
}
