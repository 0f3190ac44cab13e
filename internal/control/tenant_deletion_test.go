package control

import (
	"bytes"
	"log/slog"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

// logCallback receives each line of a log.
type logCallback func(line []byte)

func (callback logCallback) Write(line []byte) (int, error) {
	callback(line)
	return len(line), nil
}

func TestPartialTenantDeletionIsNotUnavailable(t *testing.T) {
	cluster := startCluster(t, 3, nil)
	cluster.stoppers[0]()
	// The first transaction's audit record precedes the second transaction.
	cluster.logger = slog.New(slog.NewTextHandler(logCallback(func(line []byte) {
		if bytes.Contains(line, []byte(ovgatev1connect.AdminServiceDeleteTenantProcedure)) {
			cluster.stoppers[1]()
			cluster.stoppers[2]()
		}
	}), nil))
	cluster.startNode(0)
	cluster.waitUntilReady()
	operator := cluster.newOperator(0)
	requireSuccess(t, getError(operator.CreateTenant(t.Context(), &ovgatev1.CreateTenantRequest{Name: "red"})))
	var creations errgroup.Group
	creations.SetLimit(64)
	for range embeddedOperationLimit {
		creations.Go(func() error {
			return getError(operator.CreateToken(t.Context(), &ovgatev1.CreateTokenRequest{Tenant: "red"}))
		})
	}
	requireSuccess(t, creations.Wait())
	requireCode(t, "deletion", getError(operator.DeleteTenant(t.Context(), &ovgatev1.DeleteTenantRequest{Name: "red"})), connect.CodeDeadlineExceeded)
}
