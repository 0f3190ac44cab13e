package published

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// The count exceeds several batches of a gateway's review, and the default of 19bcf43.
func TestManyPortsOpenWithoutGoroutines(t *testing.T) {
	const serviceCount, firstPort, metric = 1100, 20000, "go_goroutines"
	if !runInNamespace(t) {
		return
	}
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "1", "--control-flag=--tenant-public-ports=2000", "--gateway-flag=--public-listeners=1200")
	c.RunSim("vm", "create", "server")
	_, endpoints := publishService(t, c, "first", echoPort, []string{"server"}, 1, "--public-port", fmt.Sprint(firstPort-1+2*serviceCount))
	initialCount, admin := harness.SumMetric(t, c.GetNode("gateway-0"), metric), c.NewClient(client.Options{}).Admin()
	var calls errgroup.Group
	calls.SetLimit(32)
	for index := range serviceCount {
		calls.Go(func() error {
			service := &ovgatev1.Service{Name: fmt.Sprint("web-", index), Overlay: "default", Port: echoPort, Backends: []string{"server"}}
			_, createErr := admin.CreateService(t.Context(), &ovgatev1.CreateServiceRequest{Service: service})
			_, publishErr := admin.PublishService(t.Context(), &ovgatev1.PublishServiceRequest{Name: service.Name, Publication: &ovgatev1.Publication{PublicPort: uint32(firstPort + index)}})
			return errors.Join(createErr, publishErr)
		})
	}
	if err := calls.Wait(); err != nil {
		t.Fatal(err)
	}
	if addedCount := harness.SumMetric(t, c.GetNode("gateway-0"), metric) - initialCount; addedCount > serviceCount/10 {
		t.Errorf("%d services took %v goroutines, expected none", serviceCount, addedCount)
	}

	// A gateway that becomes available again opens all ports.
	c.RunOvgate("gateway", "drain", "gateway-0")
	waitUntilClosed(t, endpoints[0])
	c.RunOvgate("gateway", "undrain", "gateway-0")
	harness.WaitUntil(t, waitTimeout, func() error {
		response, err := admin.ListServices(t.Context(), &ovgatev1.ListServicesRequest{Unserved: true})
		if unserved := response.GetServices(); len(unserved) > 0 {
			return fmt.Errorf("service %s is not served: %s", unserved[0].Name, unserved[0].UnservedReason)
		}
		return err
	})
	for index := range uint16(serviceCount) {
		conn := dialEndpoint(t, netip.AddrPortFrom(endpoints[0].Addr(), firstPort+index))
		requireEcho(t, conn)
		conn.Close()
	}
	if err := checkRefusal(net.Dialer{}, netip.AddrPortFrom(endpoints[0].Addr(), firstPort+serviceCount)); err != nil {
		t.Error(err)
	}
}

func TestOneGatewayChecksABackendForAll(t *testing.T) {
	const gatewayCount, metric = 3, "ovgate_gateway_health_checks_total"
	nft := testenv.RequireProgram(t, "nft")
	if !runInNamespace(t) {
		return
	}
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", fmt.Sprint(gatewayCount))
	c.RunSim("vm", "create", "healthy")
	c.RunSim("vm", "create", "failing", "--kind", "linux")
	// Nothing listens in the failing VM. It counts the SYNs for the service.
	c.RunSim("vm", "exec", "failing", "--", nft, fmt.Sprintf("table ip count { chain input { type filter hook input priority 0; tcp dport %d tcp flags syn counter; }; }", echoPort))
	_, endpoints := publishService(t, c, "web", echoPort, []string{"healthy", "failing"}, gatewayCount, "--health-interval", "2s")
	countSYNs := func() (count int) {
		_, counter, _ := strings.Cut(c.RunSim("vm", "exec", "failing", "--", nft, "list ruleset"), "counter packets")
		if _, err := fmt.Sscan(counter, &count); err != nil {
			t.Fatal(err)
		}
		return count
	}
	countChecks := func() (counts [gatewayCount]float64) {
		for index := range counts {
			counts[index] = harness.SumMetric(t, c.GetNode(fmt.Sprint("gateway-", index)), metric)
		}
		return counts
	}
	// Two backends leave at least one of the three gateways without a check.
	harness.WaitUntil(t, waitTimeout, func() error {
		before := countChecks()
		time.Sleep(3 * time.Second)
		after := countChecks()
		if after == before || after[0] != before[0] && after[1] != before[1] && after[2] != before[2] {
			return fmt.Errorf("the gateways' check counts went from %v to %v, expected one or two of them to rise", before, after)
		}
		return nil
	})
	// A gateway that took the failing VM for healthy would try it first for each session, since it has the fewest.
	const sessionCount = 20
	for _, endpoint := range endpoints {
		harness.WaitUntil(t, waitTimeout, func() error {
			before := countSYNs()
			for range sessionCount {
				requireEcho(t, dialEndpoint(t, endpoint))
			}
			if count := countSYNs() - before; count >= sessionCount/2 {
				return fmt.Errorf("%d sessions through %s sent %d SYNs to the failing backend, expected only its checks", sessionCount, endpoint, count)
			}
			return nil
		})
	}
}

// waitForChecker returns the one of gateways that checks the only backend, once the others have stopped.
func waitForChecker(t *testing.T, c *harness.Cluster, gateways []string) (checker string) {
	t.Helper()
	const metric, checkCount = "ovgate_gateway_health_checks_total", 2
	var nodes []harness.Node
	for _, name := range gateways {
		nodes = append(nodes, c.GetNode(name))
	}
	baseline := map[string]float64{}
	harness.WaitUntil(t, waitTimeout, func() error {
		counts, active := map[string]float64{}, []string(nil)
		for _, node := range nodes {
			if counts[node.Name] = harness.SumMetric(t, node, metric); counts[node.Name] > baseline[node.Name] {
				active = append(active, node.Name)
			}
		}
		if len(active) > 1 || len(baseline) == 0 {
			baseline = counts
		} else if len(active) == 1 && counts[active[0]] >= baseline[active[0]]+checkCount {
			checker = active[0]
			return nil
		}
		return fmt.Errorf("gateways %v check the backend, expected one of %v", active, gateways)
	})
	return checker
}

func TestFailedCheckerIsReplaced(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	gateways := []string{"gateway-0", "gateway-1", "gateway-2", "gateway-3", "gateway-4"}
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", fmt.Sprint(len(gateways)))
	c.RunSim("vm", "create", "server")
	publishService(t, c, "web", echoPort, []string{"server"}, len(gateways), "--health-interval", "500ms")
	for _, failChecker := range []func(name string){
		func(name string) { c.RunOvgate("gateway", "drain", name) },
		func(name string) { c.RunSim("fault", "partition", name, "controls") },
		func(name string) { c.RunSim("node", "freeze", name) },
		func(name string) { c.RunSim("node", "kill", name) },
	} {
		checker := waitForChecker(t, c, gateways)
		failChecker(checker)
		gateways = slices.DeleteFunc(gateways, func(name string) bool { return name == checker })
	}
	waitForChecker(t, c, gateways)
}
