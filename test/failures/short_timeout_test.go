package failures

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
)

// The nodes that are down could form a quorum, so the gateway withholds its heartbeats.
func TestWithheldHeartbeatsOutlastAShortClientTimeout(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	sessions := fleet.Guest.OpenEachState(fleet.NewClient(client.Options{ClientTimeout: clientTimeout}), victim)
	fleet.RunSim("node", "kill", "controls", "host-1", "host-2")
	time.Sleep(3 * clientTimeout)
	duplex.RequireOpen(t, sessions...)
	// No verdict is possible, so only the timeout ends the sessions of a frozen gateway.
	start := injectFault(fleet, sessions, "node", "freeze", victim)
	duplex.RequireClientResets(t, sessions, client.CodeClientTimeout, start, clientTimeout+2*time.Second)
}
