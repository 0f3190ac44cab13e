package failover

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// An isolated gateway never learns the verdict for which its clients wait. It ends after 4 s, and their attempts would last for 8 s.
func TestEndedSuccessorReleasesItsClients(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 2)
	sessions, successor := fleet.openSession("gateway-0"), fleet.GetNode("gateway-1")
	fleet.RunSim("fault", "partition", "gateway-1", "gateways,hosts,controls")
	fleet.RunSim("node", "kill", "gateway-0")
	harness.WaitUntil(t, 2*harness.IOTimeout, func() error {
		if log, err := os.ReadFile(successor.LogFile); !strings.Contains(string(log), "incarnation ended") {
			return errors.Join(err, errors.New("the incarnation of gateway-1 has not ended"))
		}
		return nil
	})
	harness.WaitUntil(t, 3*time.Second, func() error {
		if harness.SumMetric(t, successor, "ovgate_gateway_failovers_total", `result="deferred"`) == 0 {
			return errors.New("gateway-1 has deferred no failover")
		}
		return nil
	})
	fleet.RunSim("fault", "heal")
	fleet.requireFailover(sessions, "gateway-0")
}

// The gateway would keep the client for the verdict's 3 s and then for 8 s, although another one may reach the host.
func TestSuccessorWithoutTheHostDefersAtOnce(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 2)
	sessions, successor := fleet.openSession("gateway-0"), fleet.GetNode("gateway-1")
	fleet.RunSim("fault", "partition", "gateway-1", "host-0")
	time.Sleep(3 * time.Second) // The host counts as silent by then.
	fleet.RunSim("node", "kill", "gateway-0")
	harness.WaitUntil(t, 7*time.Second, func() error {
		if harness.SumMetric(t, successor, "ovgate_gateway_failovers_total", `result="deferred"`) == 0 {
			return errors.New("gateway-1 has deferred no failover")
		}
		return nil
	})
	fleet.RunSim("fault", "heal")
	fleet.requireFailover(sessions, "gateway-0")
}
