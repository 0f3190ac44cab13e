package mobility

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/testenv"
)

// The holder's verdict falls into the pause. So the tombstone's claim precedes the agent's reset, and the tombstone resets the guest.
func TestTombstoneResetsAGuestBehindAStatefulFirewall(t *testing.T) {
	t.Parallel()
	const (
		firewall = "table inet filter { chain input { type filter hook input priority 0; ct state invalid drop; }; }"
		// The firewall passes a tickle ACK with arbitrary numbers for about one connection in four.
		idleSessionCount = 20
	)
	nft := testenv.RequireProgram(t, "nft")
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2", "--hosts", "3")
	fleet.RunSim("vm", "exec", fleet.Guest.Name, "--", nft, firewall)
	sessions := fleet.OpenEachState("gateway-1")
	for range idleSessionCount {
		sessions = append(sessions, fleet.Guest.OpenThrough(fleet.Dialer, "gateway-1"))
	}
	moveSessions(fleet.Cluster, "gateway-1")
	requireGateway(t, sessions, "gateway-0")
	waitForResume := pauseGuest(t, fleet, 5*time.Second)
	fleet.RunSim("node", "kill", "gateway-0")
	duplex.RequireGuestResets(t, sessions, waitForResume().ResumeTime, crashResetLimit)
}
