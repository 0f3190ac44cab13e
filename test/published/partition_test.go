package published

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// Both gateways are on the losing side, so no backup learns a verdict.
func TestLosingSideResetsClientsOfUnheardHosts(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "2", "--hosts", "3")
	c.RunSim("vm", "create", "far", "--host", "host-0")
	c.RunSim("vm", "create", "near", "--host", "host-2")
	_, farEndpoints := publishService(t, c, "far", echoPort, []string{"far"}, 2)
	_, nearEndpoints := publishService(t, c, "near", echoPort, []string{"near"}, 2)
	clients, nearClient := append(openSessions(t, farEndpoints[0]), openSessions(t, farEndpoints[1])...), waitForSession(t, nearEndpoints[0])
	c.RunSim("fault", "partition", "gateways,host-2", "controls,host-0,host-1")
	requireResets(t, time.Now().Add(resetTimeout), clients...)
	harness.RequireEcho(t, nearClient)
}

func TestSessionsOutlastTheLossOfControlNodesAndTheirHost(t *testing.T) {
	c, _, endpoints := startSimulatedFleet(t, 2)
	conn := waitForSession(t, endpoints[0])
	host := c.ListVMs()[0].Host
	c.RunSim("node", "kill", "control-0")
	c.RunSim("fault", "partition", host, "gateways")
	time.Sleep(resetTimeout)
	c.RunSim("fault", "heal")
	harness.RequireEcho(t, conn)
}

// The gateway hears no quorum, but its nodes did not fall silent together, as they do in a partition.
func TestSessionOutlastsItsSilentHostWhileOtherNodesAreDown(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	for name, lostHosts := range map[string][]string{"the host completes a quorum": {"host-1"}, "a quorum is down": {"host-1", "host-2"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "2", "--hosts", "3")
			c.RunSim("vm", "create", "web", "--host", "host-0")
			_, endpoints := publishService(t, c, "web", echoPort, []string{"web"}, 2)
			conn := waitForSession(t, endpoints[0])
			c.RunSim(append([]string{"node", "kill", "control-0"}, lostHosts...)...)
			time.Sleep(8 * time.Second)
			c.RunSim("node", "freeze", "host-0")
			time.Sleep(7 * time.Second)
			c.RunSim("node", "unfreeze", "host-0")
			harness.RequireEcho(t, conn)
		})
	}
}
