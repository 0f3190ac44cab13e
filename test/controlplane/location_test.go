package controlplane

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// maxStall is the limit of P1.
const maxStall = 2 * time.Second

// waitForLocation waits until the directory has the named VM on host at epoch.
func waitForLocation(t *testing.T, c *harness.Cluster, name, host string, epoch uint64) {
	t.Helper()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		vms := c.ListVMs()
		if !slices.ContainsFunc(vms, func(vm harness.VM) bool { return vm.Name == name && vm.Host == host && vm.Epoch == epoch }) {
			return fmt.Errorf("the directory has %+v, expected %s on %s at epoch %d", vms, name, host, epoch)
		}
		return nil
	})
}

func TestDroppedDirectoryRecord(t *testing.T) {
	test := startCoverageTest(t)
	session, gateway := test.OpenEchoSession("web", ""), test.GetNode("gateway-0")
	waitForLag := func(minimum, maximum float64) {
		t.Helper()
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			if lag := harness.SumMetric(t, gateway, "ovgate_gateway_feed_lag_seconds"); lag < minimum || lag > maximum {
				return fmt.Errorf("the feed's lag is %g s, expected %g to %g", lag, minimum, maximum)
			}
			return nil
		})
	}
	// The session stays idle, so that neither a probe nor a lookup can replace the record.
	test.RunSim("fault", "disable-paths", "announcement", "forwarding", "feed")
	test.RunSim("vm", "migrate", "web", "--to", "host-1")
	waitForLag(3, maxFeedLag.Seconds())
	if count := test.ListSessions()[0].MigrationCount; count != 0 {
		t.Fatalf("the gateway saw %d migrations while the record was dropped, expected 0", count)
	}
	test.RunSim("fault", "disable-paths", "announcement", "forwarding")
	waitForLag(0, 1.5)
	if count := test.ListSessions()[0].MigrationCount; count != 1 {
		t.Fatalf("the gateway saw %d migrations after the gap closed, expected 1", count)
	}
	if err := harness.CheckEcho(session, maxStall); err != nil {
		t.Fatal(err)
	}
}

// A gateway that acknowledges nothing keeps the first host's cleanup pending until the VM is back.
func TestReturnMigration(t *testing.T) {
	for name, disabledPaths := range map[string][]string{"all paths": nil, "forwarding alone": {"announcement", "feed"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, "--gateways=2", "--hosts=2", "--gateway-cores=2")
			c.RunSim("vm", "create", "web", "--host", "host-0")
			active, idle := c.OpenEchoSession("web", "gateway-0"), c.OpenEchoSession("web", "gateway-1")
			const lateDelay = 2 * time.Second
			c.RunSim(append([]string{"fault", "disable-paths"}, disabledPaths...)...)
			c.RunSim("fault", "network", "--duplicate=0.5", "--reorder=0.3", "--reorder-delay=30ms", "--replay-after="+lateDelay.String())
			c.RunSim("fault", "location-updates", "--jitter="+lateDelay.String(), "--duplicate=1", "--duplicate-delay="+lateDelay.String())
			requireNoStall := func() {
				t.Helper()
				if err := harness.CheckEcho(active, maxStall); err != nil {
					t.Fatal(err)
				}
			}
			const roundCount = 3
			for round := range roundCount {
				control := fmt.Sprint("control-", round)
				c.RunSim("vm", "migrate", "web", "--to", "host-1", "--blackout=20ms")
				c.RunSim("node", "kill", control)
				requireNoStall()
				c.RunSim("vm", "migrate", "web", "--to", "host-0", "--blackout=20ms")
				requireNoStall()
				c.RunSim("node", "start", control)
			}
			// The late copies of every update and acknowledgment arrive now.
			for end := time.Now().Add(2 * lateDelay); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				requireNoStall()
			}
			if err := harness.CheckEcho(idle, maxStall); err != nil {
				t.Fatal(err)
			}
			waitForLocation(t, c, "web", "host-0", 1+2*roundCount)
			for _, host := range []string{"host-0", "host-1"} {
				if count := harness.SumMetric(t, c.GetNode(host), "ovgate_host_dropped_packets_total", `reason="hop_limit"`); count != 0 {
					t.Errorf("%s dropped %g packets at the hop limit, expected no forwarding loop", host, count)
				}
			}
		})
	}
}

func TestMain(m *testing.M) {
	harness.RunGuestProgramIfRequested()
	os.Exit(m.Run())
}
