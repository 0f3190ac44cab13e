package drain

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

const otherGateway = "gateway-1"

// openThroughGateway opens count sessions while otherGateway is drained.
func openThroughGateway(fleet *duplex.Fleet, dialer *client.Client, count int) (sessions []*duplex.Session) {
	fleet.RunOvgate("gateway", "drain", otherGateway)
	for range count {
		sessions = append(sessions, fleet.Guest.OpenThrough(dialer, gateway))
	}
	fleet.RunOvgate("gateway", "undrain", otherGateway)
	fleet.WaitForStates(otherGateway, "ready")
	return sessions
}

// openOldClientSession creates the VM "echo", and opens a session to it with the ovgate in the directory release.
func openOldClientSession(t *testing.T, fleet *duplex.Fleet, release string) net.Conn {
	t.Helper()
	fleet.RunSim("vm", "create", "echo")
	forward := fleet.NewCommand(filepath.Join(release, "ovgate"), "forward", "echo", fmt.Sprint("0:", harness.EchoPort))
	session, err := net.Dial("tcp", strings.TrimPrefix(harness.StartProcess(t, forward), "listening on "))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { session.Close() })
	harness.RequireEcho(t, session)
	return session
}

// requireHolder expects that the listing has exactly sessions, each at holder after transferCount moves.
func requireHolder(t *testing.T, fleet *duplex.Fleet, sessions []*duplex.Session, holder string, transferCount int) {
	t.Helper()
	rows := fleet.ListSessions()
	for _, session := range sessions {
		id := session.Client.Info().SessionID
		if !slices.ContainsFunc(rows, func(row harness.Session) bool {
			return row.ID == id && row.Gateway == holder && row.TransferCount == transferCount
		}) || len(rows) != len(sessions) {
			t.Fatalf("the sessions are %+v, expected %d, and %s at %s after %d transfers", rows, len(sessions), id, holder, transferCount)
		}
	}
}

func TestOnlyATransferDrainMovesSessions(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
	sessions := fleet.OpenEachState(gateway)
	fleet.RunOvgate("gateway", "drain", gateway)
	time.Sleep(time.Second)
	requireHolder(t, fleet, sessions, gateway, 0)

	fleet.RunOvgate("gateway", "drain", gateway, "--transfer", "--wait")
	requireHolder(t, fleet, sessions, otherGateway, 1)
	fleet.RunSim("node", "kill", gateway)
	fleet.RunSim("node", "start", gateway)
	fleet.WaitForStates(gateway, "drained")
	duplex.RequireExchange(t, sessions...)

	fleet.RunOvgate("gateway", "undrain", gateway)
	fleet.RunOvgate("gateway", "drain", otherGateway, "--deadline", "1h", "--wait")
	requireHolder(t, fleet, sessions, gateway, 2)
	duplex.RequireClose(t, sessions...)
}

func TestTransferWaitsForASuccessor(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
	sessions := fleet.OpenEachState(gateway)
	fleet.RunOvgate("gateway", "drain", otherGateway)
	fleet.RunOvgate("gateway", "drain", gateway, "--transfer")
	// A drain without flags keeps the order to transfer.
	wait := startDrainWait(t, fleet)
	wait.requireProgress("open sessions: 4; no other gateway can adopt them")
	duplex.RequireExchange(t, sessions...)
	fleet.RunOvgate("gateway", "undrain", otherGateway)
	if err := wait.waitForExit(); err != nil {
		t.Fatal(err)
	}
	requireHolder(t, fleet, sessions, otherGateway, 1)
	duplex.RequireClose(t, sessions...)
}

func TestDeadlineResetsOnlyWhatCannotMove(t *testing.T) {
	t.Parallel()
	release := harness.BuildRelease(t)
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
	fleet.RunOvgate("gateway", "drain", otherGateway)
	oldSession := openOldClientSession(t, fleet, release)
	sessions := openThroughGateway(fleet, fleet.Dialer, 20)

	wait := startDrainWait(t, fleet, "--transfer")
	wait.requireProgress("open sessions: 1; sessions of old clients, which cannot move: 1")
	harness.RequireEcho(t, oldSession)
	fleet.RunOvgate("gateway", "drain", gateway, "--deadline", "1s")
	if err := wait.waitForExit(); err != nil {
		t.Fatal(err)
	}
	if harness.CheckEcho(oldSession, duplex.Timeout) == nil {
		t.Error("the session of the old client has outlasted the deadline")
	}
	requireHolder(t, fleet, sessions, otherGateway, 1)
	duplex.RequireClose(t, sessions...)
}

func TestDeadlineWithoutTransferEndsAccess(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
	sessions, start := fleet.OpenEachState(gateway), time.Now()
	fleet.RunOvgate("gateway", "drain", gateway, "--deadline", "2s", "--transfer=false", "--wait")
	duplex.RequireClientResets(t, sessions, client.CodeConnectionReset, start, duplex.Timeout)
	duplex.RequireGuestResets(t, sessions, start, duplex.Timeout)
}

// The janitor of the last release would free the address of a transferred session.
func TestNoTransferBesideAnOldControlNode(t *testing.T) {
	t.Parallel()
	release := harness.BuildRelease(t)
	fleet := duplex.StartFleet(t, "--gateways", "2")
	sessions := fleet.OpenEachState(gateway)
	fleet.RunSim("node", "kill", "control-2")
	if _, err := harness.Run(fleet.NewCommand(filepath.Join(release, "ovgate-sim"), "--dir", fleet.Directory, "node", "start", "control-2")); err != nil {
		t.Fatal(err)
	}
	admin := fleet.NewControlClient("control-0", "")
	harness.WaitUntil(t, duplex.Timeout, func() error {
		response, err := admin.RebalanceGateways(t.Context(), &ovgatev1.RebalanceGatewaysRequest{DryRun: true})
		if !strings.Contains(strings.Join(response.GetObstacles(), ""), "until every control node is upgraded") {
			return errors.Join(err, fmt.Errorf("the plan of a rebalancing is %v, expected the old control node as its obstacle", response))
		}
		return nil
	})
	if _, err := admin.DrainGateway(t.Context(), &ovgatev1.DrainGatewayRequest{Name: gateway, Transfer: new(true)}); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	requireHolder(t, fleet, sessions, gateway, 0)

	fleet.RunSim("node", "kill", "control-2")
	fleet.RunSim("node", "start", "control-2")
	fleet.RunOvgate("gateway", "drain", gateway, "--wait")
	requireHolder(t, fleet, sessions, otherGateway, 1)
	duplex.RequireClose(t, sessions...)
}

func TestRebalancingMovesTheFewestSessions(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
	sessions := openThroughGateway(fleet, fleet.Dialer, 60)
	if output := fleet.RunOvgate("gateway", "rebalance", "--dry-run"); !strings.Contains(output, "would have to move: 29") {
		t.Errorf("the dry run printed %q, expected 29 sessions", output)
	}
	requireHolder(t, fleet, sessions, gateway, 0)
	// The second call finds nothing to do.
	for range 2 {
		output := fleet.RunOvgate("gateway", "rebalance", "--wait")
		movedCount, transferCount := 0, 0
		for _, row := range fleet.ListSessions() {
			if transferCount += row.TransferCount; row.Gateway == otherGateway {
				movedCount++
			}
		}
		if movedCount != 29 || transferCount != 29 || !strings.Contains(output, "balanced") {
			t.Fatalf("%s has %d sessions after %d transfers and the output %q, expected 29", otherGateway, movedCount, transferCount, output)
		}
	}
	duplex.RequireClose(t, sessions...)
}

// moveSessionsRepeatedly drains the two gateways in turn, until the result is called.
func moveSessionsRepeatedly(t *testing.T, fleet *duplex.Fleet) (stop func()) {
	var mover sync.WaitGroup
	stopped := make(chan struct{})
	mover.Go(func() {
		for source, successor := gateway, otherGateway; ; source, successor = successor, source {
			_, undrainError := harness.Run(fleet.NewOvgateCommand("gateway", "undrain", successor))
			if _, err := harness.Run(fleet.NewOvgateCommand("gateway", "drain", source, "--transfer", "--wait")); err != nil || undrainError != nil {
				t.Error(errors.Join(undrainError, err))
				return
			}
			select {
			case <-stopped:
				return
			default:
			}
		}
	})
	return func() {
		close(stopped)
		mover.Wait()
	}
}

func TestListingsAndDeletionsFindMovingSessions(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
	admin := fleet.Dialer.Admin()
	token, err := admin.CreateToken(t.Context(), &ovgatev1.CreateTokenRequest{Tenant: "demo", User: "alice"})
	if err != nil {
		t.Fatal(err)
	}
	revoked := openThroughGateway(fleet, fleet.Dialer.WithToken(token.Secret), 20)
	sessions, start := openThroughGateway(fleet, fleet.Dialer, 100), time.Now()
	defer moveSessionsRepeatedly(t, fleet)()
	deletedCount := 0
	for lastTransferCount := uint32(0); lastTransferCount < 5; {
		response, err := admin.ListSessions(t.Context(), &ovgatev1.ListSessionsRequest{})
		if err != nil || time.Since(start) > 4*duplex.Timeout {
			t.Fatalf("the listing after %d transfers ended with %v, after %s", lastTransferCount, err, time.Since(start))
		}
		for _, session := range slices.Concat(revoked, sessions[deletedCount:]) {
			id := session.Client.Info().SessionID
			rows := slices.DeleteFunc(slices.Clone(response.Sessions), func(row *ovgatev1.Session) bool { return row.Id != id })
			if len(rows) != 1 {
				t.Fatalf("session %s is listed as %v, expected once", id, rows)
			}
			lastTransferCount = max(lastTransferCount, rows[0].TransferCount)
		}
		// The deletions follow the listings that show a transfer in progress.
		for range 5 {
			if deletedCount < len(sessions)-10 && slices.ContainsFunc(response.Sessions, func(row *ovgatev1.Session) bool { return row.Gateway != response.Sessions[0].Gateway }) {
				if _, err := admin.DeleteSession(t.Context(), &ovgatev1.DeleteSessionRequest{Id: sessions[deletedCount].Client.Info().SessionID}); err != nil {
					t.Fatalf("the deletion ended with %s: %v", connect.CodeOf(err), err)
				}
				deletedCount++
			}
		}
	}
	t.Logf("%d sessions were deleted during transfers", deletedCount)
	fleet.RunOvgate("token", "delete", token.Token.Name)
	ended := slices.Concat(revoked, sessions[:deletedCount])
	duplex.RequireClientResets(t, ended, client.CodeConnectionReset, start, time.Since(start)+5*time.Second)
	duplex.RequireGuestResets(t, ended, start, time.Since(start)+5*time.Second)
	duplex.RequireClose(t, sessions[deletedCount:]...)
}

func TestAddressStaysLeasedForATransferredSession(t *testing.T) {
	t.Parallel()
	const quarantine = 2 * time.Second
	// The range has two addresses.
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2", "--ingress-range", "198.19.240.0/30", "--control-flag=--ingress-quarantine="+quarantine.String())
	session := fleet.Guest.OpenThrough(fleet.Dialer, gateway)
	address := getIngressAddress(session)
	requireRetained := func() {
		t.Helper()
		leases, err := fleet.Dialer.Admin().ListLeases(t.Context(), &ovgatev1.ListLeasesRequest{})
		if !slices.ContainsFunc(leases.GetLeases(), func(lease *ovgatev1.Lease) bool {
			return lease.Address == address && lease.ReusableAt == nil && slices.Equal(lease.RetainedBy, []string{otherGateway})
		}) {
			t.Fatalf("the leases are %v with error %v, expected that %s retains %s", leases, err, otherGateway, address)
		}
		fleet.WaitForStates(gateway, "dead")
		duplex.RequireExchange(t, session)
	}
	// The control plane never hears of the transfer from the successor.
	fleet.RunSim("fault", "partition", otherGateway, "controls")
	terminateFirstProcess(t, fleet)
	waitForFirstProcessExit(t, fleet)
	// The new process asks for an address from now on. The command returns at its timeout.
	fleet.RunSim("node", "start", gateway, "--timeout", (3 * quarantine).String())
	requireRetained()

	fleet.RunSim("fault", "heal")
	fleet.RunSim("node", "kill", "controls")
	fleet.RunSim("node", "start", "controls")
	time.Sleep(2 * quarantine)
	requireRetained()

	// A reset leaves no connection in TIME_WAIT, which would retain the address for a minute.
	start := time.Now()
	session.Client.Abort()
	fleet.WaitForStates(gateway, "ready")
	if delay, next := time.Since(start), fleet.Guest.OpenThrough(fleet.Dialer, gateway); getIngressAddress(next) != address || delay < quarantine {
		t.Errorf("the new process had address %s after %s, expected %s after the quarantine of %s", getIngressAddress(next), delay, address, quarantine)
	}
}

// The client closes first, which leaves the gateway's end of the connection in TIME_WAIT for a minute.
func TestAddressOfATransferredSessionIsReleasedAfterAnOrderlyClose(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
	session := fleet.Guest.OpenThrough(fleet.Dialer, gateway)
	address := getIngressAddress(session)
	checkRelease := func() error {
		leases, err := fleet.Dialer.Admin().ListLeases(t.Context(), &ovgatev1.ListLeasesRequest{})
		if slices.ContainsFunc(leases.GetLeases(), func(lease *ovgatev1.Lease) bool { return lease.Address == address && lease.ReusableAt == nil }) {
			return fmt.Errorf("the leases are %v, expected the release of %s", leases, address)
		}
		return err
	}
	terminateFirstProcess(t, fleet)
	waitForFirstProcessExit(t, fleet)
	duplex.RequireExchange(t, session)
	if checkRelease() == nil {
		t.Fatalf("%s was released with an open session", address)
	}
	duplex.RequireClose(t, session)
	harness.WaitUntil(t, 75*time.Second, checkRelease)
}
