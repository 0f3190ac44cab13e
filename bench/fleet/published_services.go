package fleet

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	dnsPort        = 10053
	dnsZone        = "fleet.test"
	healthInterval = 5 * time.Second
)

func getPublicationFlags(node Node, gatewayFlags ...string) []string {
	if node.Role == roleControl {
		return []string{"--dns-zone", dnsZone, "--dns-listen", node.getEndpoint(dnsPort)}
	}
	return append([]string{"--public-address", netip.AddrFrom4([4]byte{127, 20, byte(node.Index / 250), byte(1 + node.Index%250)}).String()}, gatewayFlags...)
}

// publishServices gives each service two backends of its tenant, out of vmCount.
func (fleet *Fleet) publishServices(ctx context.Context, count, vmCount int, mode ovgatev1.TLS) ([]*ovgatev1.Publication, error) {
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
				Name: service.Name, Tenant: service.Tenant, Publication: &ovgatev1.Publication{Tls: mode, HealthIntervalMs: uint32(healthInterval.Milliseconds())},
			})
			publications[index] = response.GetService().GetPublication()
			return err
		})
	}
	return publications, calls.Wait()
}

// exchangePublishedEcho resolves a service at nameServer, and has its name echoed through the first address. roots verify a service with a TLS mode.
func exchangePublishedEcho(nameServer Node, publication *ovgatev1.Publication, roots *x509.CertPool) error {
	const timeout = 5 * time.Second
	response, err := dns.Exchange(new(dns.Msg).SetQuestion(publication.DnsName+".", dns.TypeA), nameServer.getEndpoint(dnsPort))
	if err != nil {
		return err
	}
	if len(response.Answer) == 0 {
		return fmt.Errorf("%s has no address: %s", publication.DnsName, dns.RcodeToString[response.Rcode])
	}
	conn, err := net.DialTimeout("tcp4", net.JoinHostPort(response.Answer[0].(*dns.A).A.String(), fmt.Sprint(cmp.Or(publication.PublicPort, 443))), timeout)
	if err != nil {
		return err
	}
	if publication.Tls == ovgatev1.TLS_TLS_TERMINATE {
		conn = tls.Client(conn, &tls.Config{ServerName: publication.DnsName, RootCAs: roots})
	}
	defer conn.Close()
	deadlineErr := conn.SetDeadline(time.Now().Add(timeout))
	_, writeErr := io.WriteString(conn, publication.DnsName)
	echo := make([]byte, len(publication.DnsName))
	if count, err := io.ReadFull(conn, echo); err != nil || string(echo) != publication.DnsName {
		return errors.Join(fmt.Errorf("%s echoed %q", publication.DnsName, echo[:count]), deadlineErr, writeErr, err)
	}
	return nil
}

// recordEchoes measures the time from each service's DNS query to its echo.
func (fleet *Fleet) recordEchoes(phase string, publications []*ovgatev1.Publication, clientCount int, roots *x509.CertPool) {
	const maxLoggedFailureCount = 50
	var failureCount atomic.Int64
	var clients errgroup.Group
	clients.SetLimit(clientCount)
	durations, phaseStart := make([]time.Duration, len(publications)), time.Now()
	for index, publication := range publications {
		clients.Go(func() error {
			startTime := time.Now()
			err := exchangePublishedEcho(fleet.controls[index%controlCount], publication, roots)
			if durations[index] = time.Since(startTime); err != nil {
				if failureCount.Add(1) <= maxLoggedFailureCount {
					fleet.logf("echo failed after %s: %q", durations[index], err)
				}
			}
			return nil
		})
	}
	if _ = clients.Wait(); failureCount.Load() > 0 {
		fleet.logRefusals()
	}
	fleet.addFigure(phase+"_rate", "sessions/s", float64(len(publications))/time.Since(phaseStart).Seconds())
	slices.Sort(durations)
	for _, percentile := range []int{50, 99} {
		fleet.addFigure(fmt.Sprint(phase, "_p", percentile), "ms", durations[len(durations)*percentile/100].Seconds()*1000)
	}
	fleet.addLimitedFigure(phase+"_unserved", "services", float64(failureCount.Load()), 0)
}

// logRefusals logs the gateways' counts of refusals, by reason.
func (fleet *Fleet) logRefusals() {
	for _, gateway := range fleet.gateways {
		page, _ := gateway.fetchPage("/metrics") // The next measurement reports a gateway that does not answer.
		for line := range strings.Lines(page) {
			if strings.HasPrefix(line, "ovgate_gateway_refusals_total") && !strings.HasSuffix(line, " 0\n") {
				fleet.logf("gateway %d: %s", gateway.Index, strings.TrimSpace(line))
			}
		}
	}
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

// measurePublishedServices gives each service a port. A gateway needs twice as many descriptors as there are services.
func measurePublishedServices(ctx context.Context, fleet *Fleet, sizes Sizes) error {
	fleet.getExtraFlags = func(node Node) []string {
		return getPublicationFlags(node, fmt.Sprint("--public-listeners=", sizes["services"]))
	}
	return fleet.measureServices(ctx, sizes, ovgatev1.TLS_TLS_UNSPECIFIED, nil)
}

// measureServices publishes services, connects to each, and then triples the gateways.
func (fleet *Fleet) measureServices(ctx context.Context, sizes Sizes, mode ovgatev1.TLS, roots *x509.CertPool) error {
	const sampleCount, clientCount = 1000, 64
	serviceCount, gatewayCount, vmCount := sizes["services"], sizes["gateways"], sizes["tenants"]*sizes["vms_per_tenant"]
	if err := fleet.startAll(ctx, gatewayCount, 3*gatewayCount, sizes["hosts"], sizes["tenants"]); err != nil {
		return err
	}
	if _, err := fleet.createVMs(ctx, vmCount, true); err != nil {
		return err
	}
	startTime := time.Now()
	publications, err := fleet.publishServices(ctx, serviceCount, vmCount, mode)
	if err != nil {
		return err
	}
	fleet.addFigure("publish_all", "s", time.Since(startTime).Seconds())
	if err := fleet.recordHealthChecks(ctx, "idle", 2*serviceCount); err != nil {
		return err
	}
	fleet.recordEchoes("one_client", publications[:min(sampleCount, serviceCount)], 1, roots)
	fleet.recordEchoes("all_services", publications, clientCount, roots)
	startDuration, err := fleet.addGateways(ctx, 3*gatewayCount)
	if err != nil {
		return err
	}
	fleet.addFigure("gateway_start", "s", startDuration.Seconds())
	return fleet.recordHealthChecks(ctx, "tripled", 2*serviceCount)
}
