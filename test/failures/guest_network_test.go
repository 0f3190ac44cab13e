package failures

import (
	"errors"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/testenv"
)

// guestFirewall is the rule with which ufw and firewalld begin.
const guestFirewall = "table inet filter { chain input { type filter hook input priority 0; ct state invalid drop; }; }"

func TestGatewayLossResetsGuestBehindStatefulFirewall(t *testing.T) {
	t.Parallel()
	// The firewall passes some tickle ACKs by chance, so a few connections would prove nothing.
	const idleSessionCount = 100
	checkGuestResets(t, idleSessionCount, func(_ *testing.T, fleet *duplex.Fleet) { fleet.RunSim("vm", "exec", "web", "--", "nft", guestFirewall) })
}

// checkGuestResets loses the gateway of a guest in each state that the agent's connection table can have.
func checkGuestResets(t *testing.T, idleSessionCount int, configureGuest func(*testing.T, *duplex.Fleet)) {
	testenv.RequireProgram(t, "nft")
	for _, situation := range []string{"running", "after_migration", "after_agent_restart", "during_agent_restart"} {
		t.Run(situation, func(t *testing.T) {
			t.Parallel()
			fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1", "--standalone-agents")
			configureGuest(t, fleet)
			sessions := fleet.OpenEachState(victim)
			for range idleSessionCount {
				sessions = append(sessions, fleet.Guest.Open(fleet.Dialer))
			}
			switch situation {
			case "after_migration":
				fleet.RunSim("vm", "migrate", "web")
			case "after_agent_restart":
				killAgent(t, fleet)
				fleet.RunSim("node", "start", "host-0")
			case "during_agent_restart":
				killAgent(t, fleet)
			}
			start := injectFault(fleet, sessions, gatewayFaults["machine_lost"]...)
			duplex.RequireClientResets(t, sessions, client.CodeGatewayLost, start, resetLimit)
			if situation == "during_agent_restart" {
				start = injectFault(fleet, nil, "node", "start", "host-0", "--timeout", "500ms")
			}
			duplex.RequireGuestResets(t, sessions, start, resetLimit)
		})
	}
}

func TestGuestChangesItsMACAddress(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	changeMAC := func(address string) {
		fleet.RunSim("vm", "exec", "web", "--", testenv.RequireProgram(t, "ip"), "link", "set", "eth0", "address", address)
	}
	session := fleet.Guest.Open(fleet.Dialer)
	// The guest announces no change, and in the first case sends nothing by itself.
	changeMAC("02:00:00:00:00:01")
	if err := session.Upload(1, stallLimit); err != nil {
		t.Fatal(err)
	}
	changeMAC("02:00:00:00:00:02")
	if err := errors.Join(session.Download(1, stallLimit), session.Upload(1, stallLimit)); err != nil {
		t.Fatal(err)
	}
	changeMAC("02:00:00:00:00:03")
	sessions := []*duplex.Session{session, fleet.Guest.Open(fleet.Dialer)}
	changeMAC("02:00:00:00:00:04")
	requireGatewayLoss(t, sessions, injectFault(fleet, sessions, gatewayFaults["killed"]...))
}

// A duplicate FIN moves the firewall's entry to TIME-WAIT, and a late duplicate of the SYN would then replace it.
func TestLateDuplicateSYNKeepsHalfClosedSessionBehindStatefulFirewall(t *testing.T) {
	t.Parallel()
	const replayDelay = 2 * time.Second
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	fleet.RunSim("vm", "exec", "web", "--", testenv.RequireProgram(t, "nft"), guestFirewall)
	fleet.RunSim("fault", "network", "--duplicate", "1", "--replay-after", replayDelay.String())
	for _, migrationFlag := range []string{"", "--abort=false", "--abort"} {
		session := fleet.Guest.Open(fleet.Dialer)
		if err := session.EnterState(duplex.HalfClosed); err != nil {
			t.Fatal(err)
		}
		duplex.RequireExchange(t, session)
		if migrationFlag != "" {
			fleet.RunSim("vm", "migrate", "web", migrationFlag)
		}
		time.Sleep(replayDelay)
		// The total exceeds every window, so it needs the gateway's ACKs.
		for range 20 {
			if err := session.Download(largeMessageSize, stallLimit); err != nil {
				t.Fatalf("migrationFlag is %q: %v", migrationFlag, err)
			}
		}
	}
}
