// Package failover tests sessions that outlast their gateway's crash.
package failover

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

func TestMain(m *testing.M) {
	harness.RunGuestProgramIfRequested()
	os.Exit(m.Run())
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// failoverFleet has a Dialer with failover.
type failoverFleet struct {
	*duplex.Fleet
	t *testing.T
}

func startFleet(t *testing.T, gatewayCount int, flags ...string) failoverFleet {
	fleet := duplex.StartFleet(t, append([]string{"--controls", "1", "--gateways", fmt.Sprint(gatewayCount), "--hosts", "3"}, flags...)...)
	fleet.Dialer = fleet.NewClient(client.Options{Failover: true})
	return failoverFleet{fleet, t}
}

// requireFailover fails the test unless sessions deliver their pending bytes and new ones, through another gateway than lost.
func (fleet failoverFleet) requireFailover(sessions []*duplex.Session, lost string) {
	fleet.t.Helper()
	harness.WaitUntil(fleet.t, 2*harness.IOTimeout, func() error {
		for _, session := range sessions {
			requireSuccess(fleet.t, session.Client.Err())
			if session.Client.Info().Gateway == lost {
				return fmt.Errorf("%s is still on %s", session, lost)
			}
		}
		return nil
	})
	duplex.RequireExchange(fleet.t, sessions...)
}

func (fleet failoverFleet) openSession(gateway string) []*duplex.Session {
	sessions := []*duplex.Session{fleet.Guest.OpenThrough(fleet.Dialer, gateway)}
	duplex.RequireExchange(fleet.t, sessions...)
	return sessions
}

func requireMessage(t *testing.T, sessions []*duplex.Session, expected string) {
	t.Helper()
	for _, session := range sessions {
		if err := session.Client.Err(); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s has ended with %q, expected a message with %q", session, err, expected)
		}
	}
}

func TestSessionsInEachStateOutlastTheirGateway(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ fault, recovery []string }{
		"kill":   {fault: []string{"node", "kill", "gateway-0"}},
		"freeze": {[]string{"node", "freeze", "gateway-0"}, []string{"node", "unfreeze", "gateway-0"}},
		// The gateway still reaches its clients.
		"partition": {[]string{"fault", "partition", "gateway-0", "gateways,hosts,controls"}, []string{"fault", "heal"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startFleet(t, 3)
			sessions := fleet.OpenEachState("gateway-0")
			plain := fleet.Guest.OpenEachState(fleet.NewClient(client.Options{}), "gateway-0")
			start := time.Now()
			fleet.RunSim(test.fault...)
			for _, session := range sessions {
				session.SendIfActive()
			}
			duplex.RequireClientResets(t, plain, client.CodeGatewayLost, start, duplex.Timeout)
			duplex.RequireGuestResets(t, plain, start, duplex.Timeout)
			fleet.requireFailover(sessions, "gateway-0")
			if test.recovery != nil {
				// The previous holder runs again, with all its sessions.
				fleet.RunSim(test.recovery...)
				fleet.WaitForStates("gateway-0", "ready")
				duplex.RequireExchange(t, sessions...)
			}
			duplex.RequireClose(t, sessions...)
		})
	}
}

func TestTwoFailoversInARow(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 2)
	sessions := fleet.OpenEachState("gateway-0")
	fleet.RunSim("node", "kill", "gateway-0")
	// The sessions stay in their states.
	harness.WaitUntil(t, 2*harness.IOTimeout, func() error {
		if count := harness.SumMetric(t, fleet.GetNode("gateway-1"), "ovgate_gateway_failovers_total", `result="recovered"`); int(count) != len(sessions) {
			return fmt.Errorf("gateway-1 has recovered %v sessions, expected %d", count, len(sessions))
		}
		return nil
	})
	fleet.RunSim("node", "start", "gateway-0")
	fleet.RunSim("node", "kill", "gateway-1")
	fleet.requireFailover(sessions, "gateway-1")
	duplex.RequireClose(t, sessions...)
}

// The previous holder's tombstones find no holder after the verdict, and ask to reset the guests.
func TestFailoverAfterATransfer(t *testing.T) {
	t.Parallel()
	for name, successor := range map[string]string{"to_the_tombstone": "gateway-0", "past_the_tombstone": "gateway-2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startFleet(t, 3)
			fleet.RunOvgate("gateway", "drain", "gateway-2")
			sessions := fleet.OpenEachState("gateway-0")
			fleet.RunOvgate("gateway", "drain", "gateway-0", "--transfer", "--wait")
			fleet.RunSim("node", "kill", "gateway-1")
			// No gateway takes the sessions until the agent has refused the tombstones.
			harness.WaitUntil(t, 2*harness.IOTimeout, func() error {
				if harness.SumMetric(t, fleet.GetNode("host-0"), "ovgate_host_session_claims_total", `outcome="not_running"`) < float64(len(sessions)) {
					return errors.New("the agent has not refused the tombstones' claims")
				}
				return nil
			})
			fleet.RunOvgate("gateway", "undrain", successor)
			fleet.requireFailover(sessions, "gateway-1")
			// A recovered session moves as any other.
			other := map[string]string{"gateway-0": "gateway-2", "gateway-2": "gateway-0"}[successor]
			fleet.RunOvgate("gateway", "undrain", other)
			fleet.RunOvgate("gateway", "drain", successor, "--transfer", "--wait")
			fleet.requireFailover(sessions, successor)
			duplex.RequireClose(t, sessions...)
		})
	}
}

func TestVerdictDuringAPause(t *testing.T) {
	t.Parallel()
	for _, isAborted := range []bool{false, true} {
		t.Run(fmt.Sprint("abort_", isAborted), func(t *testing.T) {
			t.Parallel()
			fleet := startFleet(t, 2)
			// A handoff does not carry the megabytes of a blocked download.
			var sessions []*duplex.Session
			for _, state := range []duplex.State{duplex.Idle, duplex.Active, duplex.HalfClosed} {
				sessions = append(sessions, fleet.openSession("gateway-0")...)
				requireSuccess(t, sessions[len(sessions)-1].EnterState(state))
			}
			fleet.RunSim("node", "freeze", "gateway-0")
			sessions[1].SendIfActive()
			_, err := fleet.Migrate(fleet.Guest.Name, 5*time.Second, fmt.Sprint("--abort=", isAborted))
			requireSuccess(t, err)
			fleet.requireFailover(sessions, "gateway-0")
			duplex.RequireClose(t, sessions...)
		})
	}
}

// A gateway without a quorum's confirmation may lack a revocation.
func TestFailoverWaitsForTheControlPlane(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 3)
	sessions := fleet.OpenEachState("gateway-0")
	fleet.RunSim("node", "kill", "controls")
	fleet.RunSim("node", "freeze", "gateway-0")
	harness.WaitUntil(t, 2*harness.IOTimeout, func() error {
		count := 0.0
		for _, name := range []string{"gateway-1", "gateway-2"} {
			count += harness.SumMetric(t, fleet.GetNode(name), "ovgate_gateway_failovers_total", `result="deferred"`)
		}
		if count == 0 {
			return errors.New("no gateway has deferred a failover")
		}
		return nil
	})
	fleet.RunSim("node", "start", "controls")
	fleet.requireFailover(sessions, "gateway-0")
	duplex.RequireClose(t, sessions...)
}

// The clients reach only their gateway, which hears no node and ends its own incarnation.
func TestSessionsOutlastAGatewayThatEndsItself(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 2)
	sessions := fleet.OpenEachState("gateway-0")
	plain := []*duplex.Session{fleet.Guest.OpenThrough(fleet.NewClient(client.Options{}), "gateway-0")}
	start := time.Now()
	fleet.RunSim("fault", "partition", "gateway-0,clients", "gateways,hosts,controls")
	duplex.RequireClientResets(t, plain, client.CodeGatewayLost, start, 2*duplex.Timeout)
	fleet.RunSim("fault", "heal")
	requireSuccess(t, sessions[0].Exchange(2*duplex.Timeout))
	duplex.RequireExchange(t, sessions...)
	log, err := os.ReadFile(fleet.Directory + "/logs/gateway-0.log")
	requireSuccess(t, err)
	for session, expected := range map[*duplex.Session]bool{plain[0]: true, sessions[0]: false} {
		if hasRecord := strings.Contains(string(log), "event=session_close session="+session.Client.Info().SessionID); hasRecord != expected {
			t.Errorf("the lost gateway has a close record of %s: %t, expected %t", session, hasRecord, expected)
		}
	}
	duplex.RequireClose(t, sessions...)
}
