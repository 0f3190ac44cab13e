package failures

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/duplex"
)

// TCP retransmits 26 s and 52 s after the start of an outage.
func TestStoreRecoversSoonAfterAnOutageBetweenMembers(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t)
	fleet.RunSim("fault", "partition", "control-0", "control-1,control-2")
	fleet.RunSim("fault", "partition", "control-1", "control-2")
	time.Sleep(29 * time.Second)
	fleet.RunSim("fault", "heal")
	time.Sleep(10 * time.Second)
	duplex.RequireExchange(t, fleet.OpenEachState("gateway-1")...)
}
