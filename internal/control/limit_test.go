package control

import (
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestManagementRequestsAreLimitedPerTenant(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	cluster.registerHost("host-0")
	redToken, _ := cluster.createTenant(0, "red", "db", "member")
	blueToken, _ := cluster.createTenant(0, "blue", "web", "member")
	red := cluster.newAdmin(0, redToken)
	var isRefused atomic.Bool
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			for count := 0; count < 500 && !isRefused.Load(); count++ {
				if _, err := red.ListVMs(t.Context(), &ovgatev1.ListVMsRequest{}); connect.CodeOf(err) == connect.CodeResourceExhausted {
					isRefused.Store(true)
				}
			}
		})
	}
	if callers.Wait(); !isRefused.Load() {
		t.Error("8,000 requests of one tenant were served, expected a refusal")
	}
	requireSuccess(t, getError(cluster.newAdmin(0, blueToken).ListVMs(t.Context(), &ovgatev1.ListVMsRequest{})))
	requireSuccess(t, getError(cluster.newOperator(0).ListVMs(t.Context(), &ovgatev1.ListVMsRequest{Tenant: "red"})))
}
