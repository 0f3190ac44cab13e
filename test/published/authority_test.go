package published

import (
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// maxSettingsAge is the time for which a gateway may admit clients with settings that have been replaced.
const maxSettingsAge = 3 * time.Second

func TestCutOffGatewayStopsAdmitting(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := harness.Start(t, "--publish", "--controls=1", "--gateways=2", "--hosts=1")
	c.RunSim("vm", "create", "web")
	_, removed := publishService(t, c, "removed", echoPort, []string{"web"}, 2)
	_, kept := publishService(t, c, "kept", echoPort, []string{"web"}, 2)
	open := dialEndpoint(t, removed[0])
	requireEcho(t, open)

	c.RunSim("fault", "partition", "gateway-0", "controls")
	c.RunOvgate("service", "unpublish", "removed")
	time.Sleep(maxSettingsAge)
	for _, endpoint := range removed {
		if err := checkRefusal(net.Dialer{}, endpoint); err != nil {
			t.Errorf("%s after the end of the publication: %v", maxSettingsAge, err)
		}
	}
	requireEcho(t, open)
	c.RunSim("fault", "heal")
	for _, endpoint := range kept {
		waitForSession(t, endpoint)
	}
}

func checkNewSession(endpoint netip.AddrPort) error {
	conn, err := net.DialTimeout("tcp4", endpoint.String(), waitTimeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	return harness.CheckEcho(conn, waitTimeout)
}

// requireContinuousAdmission opens sessions for twice maxSettingsAge.
func requireContinuousAdmission(t *testing.T, situation string, endpoints []netip.AddrPort) {
	var clients sync.WaitGroup
	defer clients.Wait()
	for _, endpoint := range endpoints {
		clients.Go(func() {
			for start := time.Now(); time.Since(start) < 2*maxSettingsAge; time.Sleep(50 * time.Millisecond) {
				if err := checkNewSession(endpoint); err != nil {
					t.Errorf("after %s %s: %v", time.Since(start), situation, err)
					return
				}
			}
		})
	}
}

// Such a control node confirms the publications only in the feed.
func TestPortsStayOpenWithAReleasedControlNode(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := harness.StartWithSimulator(t, filepath.Join(harness.BuildRelease(t), "ovgate-sim"), "--publish", "--controls=1", "--gateways=1", "--hosts=1")
	c.RunSim("vm", "create", "web")
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"web"}, 1)
	c.RunSim("node", "kill", "gateway-0")
	c.RunSim("node", "start", "gateway-0")
	waitForSession(t, endpoints[0])
	requireContinuousAdmission(t, "with a control node of the last release", endpoints)
}

// A gateway needs longer than maxSettingsAge to move its feed away from a silent control node. Each
// gateway has its feed on one of the three, and so meets that fault at least once.
func TestPortsStayOpenWhileOneControlNodeIsUnreachable(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := harness.Start(t, "--publish", "--controls=3", "--gateways=2", "--hosts=1")
	c.RunSim("vm", "create", "web")
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"web"}, 2)
	time.Sleep(maxSettingsAge) // The feeds confirm the publication.
	for _, name := range []string{"control-0", "control-1", "control-2"} {
		c.RunSim("fault", "partition", name, "gateways")
		requireContinuousAdmission(t, "without "+name, endpoints)
		c.RunSim("fault", "heal")
	}
}

// Only the feed confirms a changed publication, so the gateway must move it before its own timeout.
func TestPortsStayOpenWhenAPublicationChangesBehindASilentFeed(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := harness.Start(t, "--publish", "--controls=3", "--gateways=2", "--hosts=1")
	c.RunSim("vm", "create", "web")
	_, endpoints := publishService(t, c, "echo", echoPort, []string{"web"}, 2)
	controlNames := []string{"control-0", "control-1", "control-2"}
	for _, name := range controlNames {
		publishService(t, c, name, echoPort, []string{"web"}, 2)
	}
	for _, name := range controlNames {
		c.RunSim("fault", "partition", name, "gateways")
		c.RunOvgate("service", "unpublish", name)
		requireContinuousAdmission(t, "without "+name, endpoints)
		c.RunSim("fault", "heal")
	}
}
