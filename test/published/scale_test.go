package published

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func countDescriptors(t *testing.T, pid int) int {
	t.Helper()
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		t.Fatal(err)
	}
	return len(entries)
}

// The count exceeds one transaction of the gateway's nftables table, and the listeners of 19bcf43.
func TestServicesTakeNoDescriptors(t *testing.T) {
	const serviceCount, firstPort = 1100, 20000
	testenv.RequireProgram(t, "nft")
	if !runInNamespace(t) {
		return
	}
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "1", "--control-flag=--tenant-public-ports=2000")
	c.RunSim("vm", "create", "server")
	_, endpoints := publishService(t, c, "first", echoPort, []string{"server"}, 1, "--public-port", fmt.Sprint(firstPort-1+2*serviceCount))
	initialCount, admin := countDescriptors(t, c.GetNode("gateway-0").PID), c.NewClient(client.Options{}).Admin()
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
	if addedCount := countDescriptors(t, c.GetNode("gateway-0").PID) - initialCount; addedCount > serviceCount/10 {
		t.Errorf("%d services took %d descriptors, expected none", serviceCount, addedCount)
	}

	// A gateway that becomes available again opens all ports at once, and the operator's flush closes none.
	c.RunOvgate("gateway", "drain", "gateway-0")
	harness.WaitUntil(t, waitTimeout, func() error { return checkRefusal(net.Dialer{}, endpoints[0]) })
	c.RunOvgate("gateway", "undrain", "gateway-0")
	c.RunOvgate("service", "publish", "first")
	runScript(t, c, strconv.Itoa(os.Getpid()), "nft flush ruleset")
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
