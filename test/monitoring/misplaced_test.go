package monitoring_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// The VM has no session, so no gateway notices that its host has lost it.
func TestDisownedVMRaisesAnAlert(t *testing.T) {
	t.Parallel()
	program := testenv.RequireProgram(t, "prometheus")
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "2")
	address := startPrometheus(t, cluster, program)
	waitForSeries := func(query string, timeout time.Duration) {
		harness.WaitUntil(t, timeout, func() error {
			if count, err := countSeries(address, query); count == 0 {
				return fmt.Errorf("query %s returned no series, with error %w", query, err)
			}
			return nil
		})
	}
	cluster.RunSim("vm", "create", "web", "--host", "host-0")
	waitForSeries("ovgate_control_misplaced_vms == 0", 2*harness.IOTimeout)
	cluster.RunSim("node", "kill", "host-0")
	cluster.RunSim("node", "start", "host-0")
	start := time.Now()
	waitForSeries(`ALERTS{alertname="OvgateVMsMisplaced",alertstate="firing"}`, 10*time.Second)
	t.Logf("the alert fires after %s", time.Since(start).Round(100*time.Millisecond))
}
