package control

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
)

// drainedGateway reports no sessions, and answers CollectUsage from tenants unless isHung is set.
type drainedGateway struct {
	ovgatev1connect.UnimplementedGatewayServiceHandler
	incarnation uint64
	tenants     *tenancy.Table
	isHung      atomic.Bool
}

func (gateway *drainedGateway) CollectUsage(ctx context.Context, request *ovgatev1.CollectUsageRequest) (*ovgatev1.CollectUsageResponse, error) {
	if gateway.isHung.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &ovgatev1.CollectUsageResponse{Batches: gateway.tenants.CollectUsage(request)}, nil
}

func (cluster *testCluster) startDrainedGateway(name string) *drainedGateway {
	t := cluster.t
	listener, err := net.Listen("tcp", storetest.ReserveAddress(t))
	requireSuccess(t, err)
	node := cluster.newNode(ovgatev1.Role_ROLE_GATEWAY, name, listener.Addr().String())
	node.registration.ClientEndpoint, node.registration.DataPorts, node.registration.EnforcesPolicy = listener.Addr().String(), []uint32{1}, true
	requireSuccess(t, getError(node.RegisterGateway(t.Context(), node.registration)))
	gateway := &drainedGateway{incarnation: node.registration.Incarnation, tenants: tenancy.NewTable()}
	startTime := time.Now()
	reporter := feed.NewReporter(node.Client, func(uint64) *ovgatev1.ReportGatewayRequest {
		return &ovgatev1.ReportGatewayRequest{Incarnation: gateway.incarnation, UptimeMs: uint64(time.Since(startTime).Milliseconds()), Ready: true, Draining: true}
	})
	_, handler := ovgatev1connect.NewGatewayServiceHandler(gateway)
	server := &http.Server{Handler: handler, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)}
	var group sync.WaitGroup
	group.Go(func() { reporter.Run(t.Context()) })
	group.Go(func() {
		_ = server.Serve(tls.NewListener(listener, node.credentials.NewMutualServerTLS(ovgatev1.Role_ROLE_CONTROL)))
	})
	t.Cleanup(func() {
		server.Close()
		group.Wait()
	})
	waitUntil(t, "the drained state", func() error {
		listed, err := cluster.newOperator(0).ListGateways(t.Context(), &ovgatev1.ListGatewaysRequest{})
		if err == nil && (len(listed.Gateways) != 1 || listed.Gateways[0].State != "drained") {
			return fmt.Errorf("the gateways are %v", listed.Gateways)
		}
		return err
	})
	return gateway
}

func (cluster *testCluster) waitForRemoval(name string) {
	waitUntil(cluster.t, "the removal", func() error {
		return getError(cluster.newOperator(0).RemoveNode(cluster.t.Context(), &ovgatev1.RemoveNodeRequest{Name: name}))
	})
}

func TestRemovalStoresTheUsageOfADrainedGateway(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	operator := cluster.newOperator(0)
	waitUntil(t, "a removal without a timeout", func() error {
		name := fmt.Sprint("name-", time.Now().UnixNano())
		requireSuccess(t, getError(operator.CreateTenant(t.Context(), &ovgatev1.CreateTenantRequest{Name: name})))
		gateway := cluster.startDrainedGateway(name)
		gateway.tenants.ApplyRecord(&ovgatev1.TenantRecord{Name: name})
		account, _ := gateway.tenants.AddSession(name, true)
		// One session is in a sealed batch that the store lacks, and one in the current counts.
		account.CountSession()
		gateway.tenants.CollectUsage(&ovgatev1.CollectUsageRequest{Incarnation: gateway.incarnation, Seals: true})
		account.CountSession()

		startTime := time.Now()
		cluster.waitForRemoval(name)
		duration := time.Since(startTime)
		usage, err := operator.GetUsage(t.Context(), &ovgatev1.GetUsageRequest{Tenant: name})
		requireSuccess(t, err)
		if count := usage.Rows[0].SessionCount; count != 2 {
			err = fmt.Errorf("the usage has %d sessions after a removal of %v, expected 2", count, duration)
		}
		// On a busy machine, the collection may have reached its timeout.
		if duration < time.Second {
			requireSuccess(t, err)
		}
		return err
	})
}

func TestHungDrainedGatewayIsRemoved(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	cluster.startDrainedGateway("gateway-0").isHung.Store(true)
	cluster.waitForRemoval("gateway-0")
}
