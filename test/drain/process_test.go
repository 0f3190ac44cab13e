package drain

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

func getIngressAddress(session *duplex.Session) string {
	address, _, _ := strings.Cut(session.Client.Info().IngressEndpoint, ":")
	return address
}

// terminateFirstProcess sends SIGTERM to process 0 of the gateway node.
func terminateFirstProcess(t *testing.T, fleet *duplex.Fleet) {
	t.Helper()
	pid := fleet.GetNode(gateway).PID
	if pid == 0 {
		t.Fatalf("process 0 of %s has exited, expected it to run", gateway)
	}
	if err := syscall.Kill(pid, syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
}

func waitForFirstProcessExit(t *testing.T, fleet *duplex.Fleet) {
	t.Helper()
	harness.WaitUntil(t, duplex.Timeout, func() error {
		if pid := fleet.GetNode(gateway).PID; pid != 0 {
			return fmt.Errorf("process 0 of %s runs as PID %d, expected its exit", gateway, pid)
		}
		return nil
	})
}

// This is an upgrade in place. A session of an old client cannot move, and keeps the old process running.
func TestSIGTERMDrainsOneProcess(t *testing.T) {
	t.Parallel()
	release := harness.BuildRelease(t)
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	oldSessions, immovable := fleet.OpenEachState(gateway), openOldClientSession(t, fleet, release)
	fleet.RunSim("node", "start", gateway, "--process", "1")
	fleet.WaitForStates(gateway, "ready", "ready")
	terminateFirstProcess(t, fleet)
	fleet.WaitForStates(gateway, "draining", "ready")
	var newSessions []*duplex.Session
	for range 20 {
		session := fleet.Guest.Open(fleet.Dialer)
		if getIngressAddress(session) == getIngressAddress(oldSessions[0]) {
			t.Fatalf("new %s has the address of the draining process", session)
		}
		newSessions = append(newSessions, session)
	}
	// An undrain concerns the operator's drain only.
	fleet.RunOvgate("gateway", "undrain", gateway)
	fleet.RunSim("vm", "migrate", "web")
	fleet.RunSim("vm", "migrate", "echo")
	duplex.RequireExchange(t, oldSessions...)
	harness.RequireEcho(t, immovable)
	fleet.WaitForStates(gateway, "draining", "ready")

	immovable.Close()
	waitForFirstProcessExit(t, fleet)
	fleet.WaitForStates(gateway, "ready")
	duplex.RequireClose(t, oldSessions...)
	duplex.RequireExchange(t, newSessions...)
	fleet.RunSim("node", "start", gateway)
	fleet.WaitForStates(gateway, "ready", "ready")
}

func TestSIGTERMWithControlPlaneDown(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	sessions := fleet.OpenEachState(gateway)
	fleet.RunSim("node", "kill", "controls")
	terminateFirstProcess(t, fleet)
	time.Sleep(time.Second)
	duplex.RequireClose(t, sessions...)
	waitForFirstProcessExit(t, fleet)
	// The control plane learns the end of the incarnation from the hosts.
	fleet.RunSim("node", "start", "controls")
	fleet.WaitForStates(gateway, "dead")
}

func TestSecondSIGTERMResetsSessions(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	sessions := fleet.OpenEachState(gateway)
	terminateFirstProcess(t, fleet)
	fleet.WaitForStates(gateway, "draining")
	start := time.Now()
	terminateFirstProcess(t, fleet)
	duplex.RequireClientResets(t, sessions, client.CodeGatewayLost, start, 5*time.Second)
	duplex.RequireGuestResets(t, sessions, start, 5*time.Second)
}

func TestDrainCoversEveryProcessOfNode(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1", "--gateway-processes", "2")
	sessions := []*duplex.Session{fleet.Guest.Open(fleet.Dialer)}
	for getIngressAddress(sessions[0]) == getIngressAddress(sessions[len(sessions)-1]) {
		if sessions = append(sessions, fleet.Guest.Open(fleet.Dialer)); len(sessions) > 100 {
			t.Fatal("100 sessions went through one of 2 processes")
		}
	}
	fleet.RunOvgate("gateway", "drain", gateway)
	duplex.RequireRefusal(t, fleet.Dialer, fleet.Guest.Target())
	fleet.RunSim("node", "start", gateway, "--process", "2")
	fleet.WaitForStates(gateway, "draining", "draining", "drained")
	duplex.RequireRefusal(t, fleet.Dialer, fleet.Guest.Target())
	duplex.RequireExchange(t, sessions...)
	fleet.RunOvgate("gateway", "undrain", gateway)
	fleet.WaitForStates(gateway, "ready", "ready", "ready")
}

func TestAddressStaysReservedWhileSessionIsOpen(t *testing.T) {
	t.Parallel()
	const (
		address    = "198.19.240.1"
		quarantine = 2 * time.Second
	)
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1", "--ingress-range", address+"/32", "--control-flag=--ingress-quarantine="+quarantine.String())
	session, leases := fleet.Guest.Open(fleet.Dialer), fleet.ListLeases()
	requireReserved := func() {
		t.Helper()
		if current := fleet.ListLeases(); len(current) != 1 || !slices.Equal(current, leases) || current[0].ReusableAt != "" {
			t.Fatalf("leases are %+v, expected %+v", current, leases)
		}
		duplex.RequireRefusal(t, fleet.Dialer, fleet.Guest.Target())
		duplex.RequireExchange(t, session)
	}
	fleet.RunOvgate("gateway", "drain", gateway)
	terminateFirstProcess(t, fleet)
	fleet.RunOvgate("gateway", "undrain", gateway)
	// The second process asks for an address from now on. The command returns at its timeout.
	fleet.RunSim("node", "start", gateway, "--process", "1", "--timeout", (2 * quarantine).String())
	requireReserved()

	// A holder that the control plane cannot hear keeps its address, also through a restart of the control plane.
	fleet.RunSim("fault", "partition", gateway, "controls")
	fleet.RunSim("node", "kill", "controls")
	fleet.RunSim("node", "start", "controls")
	time.Sleep(4*time.Second + quarantine)
	fleet.RunSim("fault", "heal")
	fleet.WaitForStates(gateway, "draining")
	requireReserved()

	start := time.Now()
	duplex.RequireClose(t, session)
	waitForFirstProcessExit(t, fleet)
	successor := fleet.Guest.Open(fleet.Dialer)
	if delay := time.Since(start); getIngressAddress(successor) != address || delay < quarantine {
		t.Errorf("the second process had address %s after %s, expected %s after the quarantine of %s", getIngressAddress(successor), delay, address, quarantine)
	}
	duplex.RequireClose(t, successor)
}

func TestSecondSIGTERMAuditsEachSession(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	sessions := fleet.OpenEachState(gateway)
	terminateFirstProcess(t, fleet)
	fleet.WaitForStates(gateway, "draining")
	terminateFirstProcess(t, fleet)
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		log, err := os.ReadFile(fleet.GetNode(gateway).LogFile)
		if err != nil {
			return err
		}
		for _, session := range sessions {
			id := session.Client.Info().SessionID
			if count := strings.Count(string(log), "event=session_close session="+id); count != 1 {
				return fmt.Errorf("session %s has %d close records, expected 1", id, count)
			}
		}
		return nil
	})
}
