package ownership

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/duplex"
)

// maxStall is the limit of P1.
const maxStall = 2 * time.Second

// Only the last host can tell gateway-1 and the directory about a chain with an abort and a return.
func TestGatewayAndDirectoryMissEveryGrant(t *testing.T) {
	f := startFleet(t, "--hosts=5", "--standalone-agents=false")
	// Without a peer in service, gateway-1 does not become degraded and keeps its session.
	f.RunOvgate("gateway", "drain", "gateway-0", "--transfer=false")
	f.RunSim("node", "kill", "controls")
	// host-4 keeps hearing the gateway, which therefore gets no verdict.
	f.RunSim("fault", "partition", "gateway-1", "host-0,host-1,host-2,host-3")
	f.migrateTo("host-1")
	f.migrateTo("host-3", "--abort")
	f.migrateTo("host-2")
	f.migrateTo("host-1")
	f.migrateTo("host-2")
	f.migrateTo("host-3")
	duplex.RequireExchange(t, f.sessions[0])
	f.RunSim("node", "kill", "host-0", "host-1", "host-2")
	f.RunSim("fault", "heal")
	f.requireExchange()
	if gateway := f.sessions[1].Client.Info().Gateway; gateway != "gateway-1" {
		t.Errorf("the session is on %s, expected it to stay on gateway-1", gateway)
	}
	f.RunSim("node", "start", "controls")
	f.RunOvgate("gateway", "undrain", "gateway-0")
	f.waitForRecordedHost("host-3")
}

// The source tells nobody of its pause, so only the grant in the handoff proves the move.
func TestIsolatedSourceDiesAfterTheHandoff(t *testing.T) {
	t.Parallel()
	for path, fault := range map[string][]string{
		"announcement": {"node", "kill", "controls"},
		"feed":         {"fault", "disable-paths", "announcement", "forwarding"},
	} {
		t.Run(path, func(t *testing.T) {
			f := startFleet(t, "--standalone-agents=false")
			f.RunSim("fault", "partition", "host-0", "controls,gateways")
			f.RunSim(fault...)
			f.migrateTo("host-1")
			f.RunSim("node", "kill", "host-0")
			for _, session := range f.sessions {
				requireSuccess(t, session.Exchange(maxStall))
			}
		})
	}
}
