package ownership

import (
	"fmt"
	"testing"

	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// wideGatewayCount leaves four gateways that hold no chain of the VM.
const wideGatewayCount = 7

// startWideFleet opens a session through each gateway.
func startWideFleet(t *testing.T, flags ...string) *fleet {
	f := startFleet(t, append(flags, fmt.Sprint("--gateways=", wideGatewayCount))...)
	for index := len(f.sessions); index < wideGatewayCount; index++ {
		f.sessions = append(f.sessions, f.guest.OpenThrough(f.dialer, fmt.Sprint("gateway-", index)))
	}
	return f
}

func (f *fleet) requireNoStall() {
	f.t.Helper()
	for _, session := range f.sessions {
		requireSuccess(f.t, session.Exchange(maxStall))
	}
}

func TestEachPathReachesEveryGatewayWithASession(t *testing.T) {
	f := startWideFleet(t, "--standalone-agents=false")
	// The destination gets its subscribers only from the handoff.
	f.RunSim("fault", "disable-paths", "forwarding", "feed")
	f.RunSim("fault", "partition", "host-0", "gateways")
	f.migrateTo("host-1")
	f.requireNoStall()
	f.RunSim("fault", "heal")
	for destination, disabledPath := range map[string]string{"host-2": "feed", "host-0": "forwarding"} {
		f.RunSim("fault", "disable-paths", "announcement", disabledPath)
		f.migrateTo(destination)
		f.requireNoStall()
	}
}

func TestRestartedAgentAnnouncesToEveryGatewayWithASession(t *testing.T) {
	f := startWideFleet(t)
	f.restartAgentWithEmptyDisk("host-0")
	f.waitForPlacement("host-0")
	f.RunSim("node", "kill", "controls")
	f.migrateTo("host-1")
	f.killAgent("host-0")
	f.requireNoStall()
}

func TestGatewaysWithoutSessionsReleaseTheOldHost(t *testing.T) {
	f := startWideFleet(t)
	duplex.RequireClose(t, f.sessions...)
	// The second source has had no session.
	for _, move := range [][2]string{{"host-0", "host-1"}, {"host-1", "host-2"}} {
		f.migrateTo(move[1])
		f.RunOvgate("host", "wait-reboot-safe", move[0], "--timeout", harness.IOTimeout.String())
	}
	// Without the feed, the host has to tell each gateway.
	f.RunSim("node", "kill", "controls")
	f.migrateTo("host-0")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		status, err := f.newAgentClient("host-2").GetStatus(t.Context())
		if err == nil && !status.RebootSafe {
			return fmt.Errorf("host-2 awaits %v, expected no gateway", status.AwaitedGateways)
		}
		return err
	})
}
