package control

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/net/admission"
)

// BenchmarkFleet times each step of bringing up a fleet of 40,000 VMs on three control nodes.
// Gateways, hosts and clients share the process with them. Run it with -benchtime 1x.
func BenchmarkFleet(b *testing.B) {
	const hostCount, overlayCount, vmCount, gatewayCount, ticketCount = 1200, 6000, 40000, 16, 20000
	cluster, ctx := startCluster(b, 3, nil), b.Context()
	measureStep := func(unit string, count int, step func(index int) error) {
		startTime := time.Now()
		durations := make([]time.Duration, count)
		var group errgroup.Group
		group.SetLimit(128)
		for index := range count {
			group.Go(func() error {
				defer func(stepStart time.Time) { durations[index] = time.Since(stepStart) }(time.Now())
				return step(index)
			})
		}
		requireSuccess(b, group.Wait())
		b.ReportMetric(float64(time.Since(startTime).Milliseconds()), unit+"-ms")
		if count > 1 {
			b.ReportMetric(float64(slices.Max(durations).Milliseconds()), unit+"-slowest-ms")
		}
	}
	measureStep("1-hosts", hostCount, func(index int) error {
		cluster.registerHost(fmt.Sprint("host-", index)).Close()
		return nil
	})
	measureStep("2-tenants", overlayCount, func(index int) error {
		operator, tenant := cluster.newOperator(index%3), fmt.Sprint("tenant-", index)
		return errors.Join(
			getError(operator.CreateTenant(ctx, &ovgatev1.CreateTenantRequest{Name: tenant})),
			getError(operator.CreateOverlay(ctx, &ovgatev1.CreateOverlayRequest{Overlay: &ovgatev1.Overlay{Name: "default", Tenant: tenant, Cidr: "10.0.0.0/24"}})),
			getError(operator.CreateToken(ctx, &ovgatev1.CreateTokenRequest{Tenant: tenant})))
	})
	request := &ovgatev1.CreateVMsRequest{}
	for index := range vmCount {
		request.Vms = append(request.Vms, &ovgatev1.VM{Name: fmt.Sprint("vm-", index), Tenant: fmt.Sprint("tenant-", index%overlayCount), Overlay: "default", Host: "host-0"})
	}
	measureStep("3-import", 1, func(int) error { return getError(cluster.newOperator(0).CreateVMs(ctx, request)) })
	measureStep("4-list", 1, func(int) error { return getError(cluster.newOperator(1).ListVMs(ctx, &ovgatev1.ListVMsRequest{})) })
	measureStep("5-gateways", gatewayCount, func(index int) error {
		for gateway := cluster.startGateway(fmt.Sprint("gateway-", index)); !gateway.ready.Load(); {
			time.Sleep(time.Millisecond)
		}
		return nil
	})
	time.Sleep(time.Second)
	measureStep("6-tickets", ticketCount, func(index int) error {
		return getError(cluster.requestTickets(index%3, cluster.operatorToken, fmt.Sprint("vm-", index)))
	})
	cluster.transport.CloseIdleConnections()
	cluster.transport = &http.Transport{TLSClientConfig: cluster.transport.TLSClientConfig.Clone(), DisableKeepAlives: true}
	cluster.transport.TLSClientConfig.NextProtos = nil
	var refusalCount atomic.Int64
	measureStep("7-handshakes", ticketCount, func(index int) error {
		// Admission control refuses a handshake that waits for too long, and a client then retries.
		for deadline := time.Now().Add(time.Minute); ; refusalCount.Add(1) {
			err := getError(cluster.requestTickets(index%3, cluster.operatorToken, fmt.Sprint("vm-", index)))
			retryDelay, isRefusal := admission.ParseRefusal(err)
			if !isRefusal || time.Now().After(deadline) {
				return err
			}
			time.Sleep(retryDelay)
		}
	})
	b.ReportMetric(float64(refusalCount.Load()), "7-handshakes-refusals")
	var subscribers sync.WaitGroup
	b.Cleanup(subscribers.Wait)
	measureStep("8-subscriptions", hostCount, func(index int) error {
		host, applied := cluster.newNode(ovgatev1.Role_ROLE_HOST, fmt.Sprint("host-", index), "127.0.0.1:1"), make(chan struct{})
		subscription := feed.NewSubscription(host.Client, feed.Handler{SnapshotApplied: sync.OnceFunc(func() { close(applied) })}, nil)
		subscribers.Go(func() { subscription.Run(ctx) })
		<-applied
		return nil
	})
	cluster.stopAll()
	measureStep("9-restart", 3, func(index int) error {
		cluster.startNode(index)
		cluster.waitForTickets(index, "vm-0")
		return nil
	})
}
