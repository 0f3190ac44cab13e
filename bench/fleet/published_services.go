package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	dnsPort        = 10053
	healthInterval = 5 * time.Second
)

func getPublicationFlags(node Node) []string {
	if node.Role == roleControl {
		return []string{"--dns-zone", "fleet.test", "--dns-listen", node.getEndpoint(dnsPort)}
	}
	return []string{"--public-address", netip.AddrFrom4([4]byte{127, 20, byte(node.Index / 250), byte(1 + node.Index%250)}).String()}
}

// publishServices gives each service two backends of its tenant, out of vmCount.
func (fleet *Fleet) publishServices(ctx context.Context, count, vmCount int) ([]*ovgatev1.Publication, error) {
	publications := make([]*ovgatev1.Publication, count)
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxCallCount)
	for index := range count {
		calls.Go(func() error {
			admin, service := fleet.operator.Admin(), &ovgatev1.Service{
				Name: fmt.Sprint("web-", index), Tenant: fleet.getTenantName(index), Overlay: overlayName, Port: echoPort,
				Backends: []string{fmt.Sprint("guest-", index%vmCount), fmt.Sprint("guest-", (index+fleet.tenantCount)%vmCount)},
			}
			if _, err := admin.CreateService(ctx, &ovgatev1.CreateServiceRequest{Service: service}); err != nil {
				return err
			}
			response, err := admin.PublishService(ctx, &ovgatev1.PublishServiceRequest{
				Name: service.Name, Tenant: service.Tenant, Publication: &ovgatev1.Publication{HealthIntervalMs: uint32(healthInterval.Milliseconds())},
			})
			publications[index] = response.GetService().GetPublication()
			return err
		})
	}
	return publications, calls.Wait()
}

// exchangePublishedEcho resolves a service at nameServer, and has its name echoed through the first address.
func exchangePublishedEcho(nameServer Node, publication *ovgatev1.Publication) error {
	const timeout = 5 * time.Second
	response, err := dns.Exchange(new(dns.Msg).SetQuestion(publication.DnsName+".", dns.TypeA), nameServer.getEndpoint(dnsPort))
	if err != nil || len(response.Answer) == 0 {
		return errors.Join(fmt.Errorf("%s has no address", publication.DnsName), err)
	}
	conn, err := net.DialTimeout("tcp4", net.JoinHostPort(response.Answer[0].(*dns.A).A.String(), fmt.Sprint(publication.PublicPort)), timeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	deadlineErr := conn.SetDeadline(time.Now().Add(timeout))
	_, writeErr := io.WriteString(conn, publication.DnsName)
	echo := make([]byte, len(publication.DnsName))
	if _, err := io.ReadFull(conn, echo); err != nil || string(echo) != publication.DnsName {
		return errors.Join(fmt.Errorf("%s echoed %q", publication.DnsName, echo), deadlineErr, writeErr, err)
	}
	return nil
}

func (fleet *Fleet) countFailedEchoes(publications []*ovgatev1.Publication) float64 {
	const clientCount = 64
	var failureCount atomic.Int64
	var clients errgroup.Group
	clients.SetLimit(clientCount)
	for index, publication := range publications {
		clients.Go(func() error {
			err := exchangePublishedEcho(fleet.controls[index%controlCount], publication)
			if err != nil {
				failureCount.Add(1)
			}
			return err
		})
	}
	if err := clients.Wait(); err != nil {
		fleet.logf("first failed echo: %v", err)
	}
	return float64(failureCount.Load())
}

func (fleet *Fleet) countHealthChecks() (total float64, err error) {
	for _, gateway := range fleet.gateways {
		count, metricErr := gateway.sumMetric("health_checks_total$")
		total, err = total+count, errors.Join(err, metricErr)
	}
	return total, err
}

// recordHealthChecks measures the idle fleet, once every backend has its checker.
func (fleet *Fleet) recordHealthChecks(ctx context.Context, phase string, backendCount int) error {
	const duration, maxChecksPerInterval = 2 * healthInterval, 1.1
	wait.Sleep(ctx, healthInterval)
	startTime := time.Now()
	before, beforeErr := fleet.countHealthChecks()
	usageErr := fleet.recordUsage(ctx, phase, duration)
	after, afterErr := fleet.countHealthChecks()
	intervalCount := time.Since(startTime).Seconds() / healthInterval.Seconds()
	fleet.addLimitedFigure(phase+"_checks_per_backend", "per interval", (after-before)/intervalCount/float64(backendCount), maxChecksPerInterval)
	return errors.Join(beforeErr, usageErr, afterErr)
}

// measurePublishedServices publishes services, triples the gateways, and then connects to each service.
func measurePublishedServices(ctx context.Context, fleet *Fleet, sizes Sizes) error {
	serviceCount, gatewayCount, vmCount := sizes["services"], sizes["gateways"], sizes["tenants"]*sizes["vms_per_tenant"]
	fleet.getExtraFlags = getPublicationFlags
	if err := fleet.startAll(ctx, gatewayCount, 3*gatewayCount, sizes["hosts"], sizes["tenants"]); err != nil {
		return err
	}
	if _, err := fleet.createVMs(ctx, vmCount, true); err != nil {
		return err
	}
	startTime := time.Now()
	publications, err := fleet.publishServices(ctx, serviceCount, vmCount)
	if err != nil {
		return err
	}
	fleet.addFigure("publish_all", "s", time.Since(startTime).Seconds())
	if err := fleet.recordHealthChecks(ctx, "idle", 2*serviceCount); err != nil {
		return err
	}
	startDuration, err := fleet.addGateways(ctx, 3*gatewayCount)
	if err != nil {
		return err
	}
	fleet.addFigure("gateway_start", "s", startDuration.Seconds())
	if err := fleet.recordHealthChecks(ctx, "tripled", 2*serviceCount); err != nil {
		return err
	}
	fleet.addLimitedFigure("unserved_services", "services", fleet.countFailedEchoes(publications), 0)
	return nil
}
