package mobility

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

func TestMain(m *testing.M) {
	harness.RunGuestProgramIfRequested()
	os.Exit(m.Run())
}

// moveSessions empties the named gateway, and lets it take sessions again.
func moveSessions(cluster *harness.Cluster, gateway string) {
	cluster.RunOvgate("gateway", "drain", gateway, "--transfer", "--wait")
	cluster.RunOvgate("gateway", "undrain", gateway)
}

func requireGateway(t *testing.T, sessions []*duplex.Session, expected string) {
	t.Helper()
	duplex.RequireExchange(t, sessions...)
	for _, session := range sessions {
		if gateway := session.Client.Info().Gateway; gateway != expected {
			t.Fatalf("%s is on %s, expected %s", session, gateway, expected)
		}
	}
}

func countTransfers(t *testing.T, cluster *harness.Cluster, gateway, result string) int {
	return int(harness.SumMetric(t, cluster.GetNode(gateway), "ovgate_gateway_transfers_total", `result="`+result+`"`))
}

// echoUntil verifies an endless stream in both directions until ctx ends, and then its orderly end.
func echoUntil(ctx context.Context, conn *client.Conn, seed byte, writeSize int, pause time.Duration) error {
	var writtenSize int
	written := make(chan error, 1)
	go func() {
		var err error
		for source, block := rand.NewChaCha8([32]byte{seed}), make([]byte, writeSize); ctx.Err() == nil && err == nil; time.Sleep(pause) {
			_, _ = source.Read(block)
			_, err = conn.Write(block)
			writtenSize += len(block)
		}
		written <- errors.Join(err, conn.CloseWrite())
	}()
	source, expected, block := rand.NewChaCha8([32]byte{seed}), make([]byte, writeSize), make([]byte, writeSize)
	for readSize := 0; ; readSize += writeSize {
		_, _ = source.Read(expected)
		switch _, err := io.ReadFull(conn, block); {
		case errors.Is(err, io.EOF):
			if err := errors.Join(<-written, conn.Close()); err != nil || readSize != writtenSize {
				return errors.Join(err, fmt.Errorf("the echo has %d bytes, expected %d", readSize, writtenSize))
			}
			return nil
		case err != nil:
			return err
		case !bytes.Equal(block, expected):
			return fmt.Errorf("the echo differs in the block at offset %d", readSize)
		}
	}
}

func TestStreamsAreExactThroughTransfersAndMigrations(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"netstack", "linux"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			const roundCount, sessionCount = 6, 12
			cluster := harness.Start(t, "--controls", "1", "--gateways", "2", "--hosts", "2")
			cluster.RunSim("vm", "create", "web", "--kind", kind)
			if kind == "linux" {
				cluster.StartLinuxEchoServer("web")
			}
			ctx, stop := context.WithCancel(t.Context())
			var group sync.WaitGroup
			defer group.Wait()
			defer stop()
			dialer := cluster.NewClient(client.Options{})
			for index := range sessionCount {
				conn := dialPort(t, dialer, harness.EchoPort)
				harness.RequireEcho(t, conn)
				requireSuccess(t, conn.SetDeadline(time.Now().Add(6*harness.IOTimeout)))
				group.Go(func() {
					if err := echoUntil(ctx, conn, byte(index), []int{64, 64, 64, 3000, 3000, 32 << 10}[index%6], 10*time.Millisecond); err != nil {
						t.Errorf("session %d: %v", index, err)
					}
				})
			}
			cluster.RunSim("fault", "network", "--loss", "0.01", "--duplicate", "0.01", "--reorder", "0.02")
			migrator := cluster.WithTest(t)
			group.Go(func() {
				for index := 0; ctx.Err() == nil; index++ {
					if _, err := migrator.Migrate("web", 150*time.Millisecond, fmt.Sprint("--abort=", index%3 == 2)); err != nil {
						t.Error(err)
					}
					time.Sleep(300 * time.Millisecond)
				}
			})
			for round := range roundCount {
				moveSessions(cluster, fmt.Sprint("gateway-", round%2))
			}
			if count := countTransfers(t, cluster, "gateway-0", "adopted"); count != roundCount/2*sessionCount {
				t.Errorf("gateway-0 has adopted %d sessions, expected %d", count, roundCount/2*sessionCount)
			}
		})
	}
}

// pauseGuest starts a migration, and returns when gateway-0 knows of the pause.
func pauseGuest(t *testing.T, fleet *duplex.Fleet, blackout time.Duration) (waitForResume func() harness.Migration) {
	migrations := make(chan harness.Migration, 1)
	go func() {
		migration, err := fleet.Migrate(fleet.Guest.Name, blackout)
		if migrations <- migration; err != nil {
			t.Error(err)
		}
	}()
	waitForStalledSession(t, fleet.Cluster)
	return func() harness.Migration { return <-migrations }
}

func waitForStalledSession(t *testing.T, cluster *harness.Cluster) {
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if harness.SumMetric(t, cluster.GetNode("gateway-0"), "ovgate_gateway_stalled_sessions") == 0 {
			return errors.New("the VM has not paused")
		}
		return nil
	})
}

// The successor cannot claim before the resume, and the holder must not retire before the claim.
func TestHolderOutlastsThePauseOfItsSessions(t *testing.T) {
	t.Parallel()
	fleet := startDuplexFleet(t, 2)
	sessions := fleet.OpenEachState("gateway-0")
	fleet.RunSim("node", "kill", "controls")
	waitForResume := pauseGuest(t, fleet, 5*time.Second)
	retireGateway(t, fleet.Cluster, "gateway-0")
	if exitTime, migration := time.Now(), waitForResume(); exitTime.Before(migration.ResumeTime) {
		t.Errorf("the holder has exited at %v, before the resume at %v", exitTime, migration.ResumeTime)
	}
	requireGateway(t, sessions, "gateway-1")
	duplex.RequireClose(t, sessions...)
}

// The successor has had no grant when the host timeout ends its sessions, and the previous holder still has the address.
func TestGuestIsResetAfterAPauseBeyondTheHostTimeout(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2", "--hosts", "2", "--host-timeout", "4s")
	sessions := fleet.OpenEachState("gateway-0")
	waitForResume := pauseGuest(t, fleet, 9*time.Second)
	moveSessions(fleet.Cluster, "gateway-0")
	migration := waitForResume()
	duplex.RequireClientResets(t, sessions, client.CodeHostTimeout, migration.PauseTime, duplex.Timeout)
	duplex.RequireGuestResets(t, sessions, migration.ResumeTime, crashResetLimit)
}

// The holder has memory to spare, so only the refusal makes it take back the windows of an earlier upload.
func TestIdleSessionMovesToASuccessorWithLittleMemory(t *testing.T) {
	t.Parallel()
	fleet := startDuplexFleet(t, 2)
	fleet.RunSim("node", "kill", "gateway-1")
	fleet.RunSim("node", "start", "gateway-1", "--flag=--memory-mib=16")
	session := fleet.Guest.OpenThrough(fleet.Dialer, "gateway-0")
	for range 200 {
		requireSuccess(t, errors.Join(session.Upload(60<<10, duplex.Timeout), session.Download(60<<10, duplex.Timeout)))
	}
	retireGateway(t, fleet.Cluster, "gateway-0")
	requireGateway(t, []*duplex.Session{session}, "gateway-1")
	duplex.RequireClose(t, session)
}

func TestOnlyAGatewayThatHearsTheHostAdopts(t *testing.T) {
	t.Parallel()
	fleet := startDuplexFleet(t, 4)
	sessions := fleet.OpenEachState("gateway-0")
	fleet.RunSim("fault", "partition", "gateway-0,gateway-1", fleet.ListVMs()[0].Host)
	fleet.RunSim("fault", "partition", "gateway-0", "gateway-2")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if count := harness.SumMetric(t, fleet.GetNode("gateway-1"), "ovgate_gateway_heard_hosts"); count != 1 {
			return fmt.Errorf("gateway-1 hears %v hosts, expected 1", count)
		}
		return nil
	})
	retireGateway(t, fleet.Cluster, "gateway-0")
	requireGateway(t, sessions, "gateway-3")
	duplex.RequireClose(t, sessions...)
}

// restartedFleet has sessions on gateway-0, and an agent that has restarted under their VM. Its records therefore have a gap.
type restartedFleet struct {
	*duplex.Fleet
	t        *testing.T
	sessions []*duplex.Session
	host     string
	// staleState is a state file that names gateway-0.
	staleState []byte
}

// With three hosts, a verdict does not wait until the restarted agent has observed the silence itself.
func startRestartedFleet(t *testing.T, gatewayCount int) *restartedFleet {
	fleet := &restartedFleet{t: t, Fleet: duplex.StartFleet(t, "--controls", "1", "--gateways", fmt.Sprint(gatewayCount), "--hosts", "3", "--standalone-agents")}
	fleet.sessions, fleet.host = fleet.OpenEachState("gateway-0"), fleet.ListVMs()[0].Host
	fleet.killAgent()
	fleet.RunSim("node", "start", fleet.host)
	duplex.RequireExchange(t, fleet.sessions...)
	var err error
	fleet.staleState, err = os.ReadFile(fleet.getStatePath())
	requireSuccess(t, err)
	return fleet
}

func (fleet *restartedFleet) getStatePath() string {
	return filepath.Join(fleet.GetNode(fleet.host).DataDirectory, "state")
}

func (fleet *restartedFleet) killAgent() {
	requireSuccess(fleet.t, syscall.Kill(fleet.GetNode(fleet.host).PID, syscall.SIGKILL))
	harness.WaitUntil(fleet.t, harness.IOTimeout, func() error {
		if pid := fleet.GetNode(fleet.host).PID; pid != 0 {
			return fmt.Errorf("the agent still runs as process %d", pid)
		}
		return nil
	})
}

func (fleet *restartedFleet) startAgent(state []byte) {
	requireSuccess(fleet.t, os.WriteFile(fleet.getStatePath(), state, 0o600))
	fleet.RunSim("node", "start", fleet.host)
}

func TestLostRecordsResetNoMovedSession(t *testing.T) {
	t.Parallel()
	fleet := startRestartedFleet(t, 2)
	retireGateway(t, fleet.Cluster, "gateway-0")
	for _, state := range [][]byte{fleet.staleState, nil} {
		fleet.killAgent()
		fleet.startAgent(state)
		// An agent resets a connection of a dead gateway in its first rounds.
		time.Sleep(2 * time.Second)
		requireGateway(t, fleet.sessions, "gateway-1")
	}
	duplex.RequireClose(t, fleet.sessions...)
}

func TestTombstoneResetsTheGuestDespiteAStaleRecord(t *testing.T) {
	t.Parallel()
	fleet := startRestartedFleet(t, 2)
	moveSessions(fleet.Cluster, "gateway-0")
	requireGateway(t, fleet.sessions, "gateway-1")
	fleet.killAgent()
	successor := fleet.GetNode("gateway-1").PID
	start := time.Now()
	requireSuccess(t, syscall.Kill(successor, syscall.SIGKILL))
	fleet.startAgent(fleet.staleState)
	duplex.RequireGuestResets(t, fleet.sessions, start, crashResetLimit)
}

// The second gateway is silent at the first one's verdict, and has its own only after crashResetLimit.
func TestSecondCrashDelaysNoReset(t *testing.T) {
	t.Parallel()
	fleet := startRestartedFleet(t, 3)
	start := time.Now()
	fleet.RunSim("node", "kill", "gateway-0")
	time.Sleep(2300*time.Millisecond - time.Since(start))
	fleet.RunSim("node", "kill", "gateway-1")
	duplex.RequireGuestResets(t, fleet.sessions, start, crashResetLimit)
}

// Both successors have the address of gateway-0. A migration or a restart of the agent makes each claim again.
func TestSilentSuccessorDelaysNoOtherSuccessorsResets(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*restartedFleet){
		"first_grant": func(*restartedFleet) {},
		"migration":   func(fleet *restartedFleet) { fleet.RequireMigration(fleet.Guest.Name, 300*time.Millisecond) },
		"agent_restart": func(fleet *restartedFleet) {
			fleet.killAgent()
			fleet.RunSim("node", "start", fleet.host)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hasStandaloneAgents := name == "agent_restart"
			// With five hosts, a verdict needs neither the silent gateway nor the restarted agent.
			fleet := &restartedFleet{t: t, Fleet: duplex.StartFleet(t, "--controls", "1", "--gateways", "3", "--hosts", "5", fmt.Sprint("--standalone-agents=", hasStandaloneAgents))}
			fleet.host = fleet.ListVMs()[0].Host
			moveSessionTo := func(successor, excluded string) []*duplex.Session {
				fleet.RunOvgate("gateway", "drain", excluded)
				sessions := []*duplex.Session{fleet.Guest.OpenThrough(fleet.Dialer, "gateway-0")}
				moveSessions(fleet.Cluster, "gateway-0")
				fleet.RunOvgate("gateway", "undrain", excluded)
				requireGateway(t, sessions, successor)
				return sessions
			}
			lost, kept := moveSessionTo("gateway-1", "gateway-2"), moveSessionTo("gateway-2", "gateway-1")
			// Its tombstone would reset the guest.
			retireGateway(t, fleet.Cluster, "gateway-0")
			disturb(fleet)
			duplex.RequireExchange(t, lost[0], kept[0])
			if hasStandaloneAgents {
				// The simulator cannot partition those. The second crash has its verdict only after crashResetLimit.
				start := time.Now()
				fleet.RunSim("node", "kill", "gateway-1")
				time.Sleep(2300*time.Millisecond - time.Since(start))
				fleet.RunSim("node", "kill", "gateway-2")
				duplex.RequireGuestResets(t, lost, start, crashResetLimit)
				return
			}
			fleet.RunSim("fault", "partition", "gateway-2", fleet.ListVMs()[0].Host)
			start := time.Now()
			fleet.RunSim("node", "kill", "gateway-1")
			duplex.RequireGuestResets(t, lost, start, crashResetLimit)
			fleet.RunSim("fault", "heal")
			duplex.RequireExchange(t, kept...)
			duplex.RequireClose(t, kept...)
		})
	}
}

func TestReleasedNodesLoseNoSession(t *testing.T) {
	t.Parallel()
	simulator := filepath.Join(harness.BuildRelease(t), "ovgate-sim")
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "3", "--hosts", "2")
	startRelease := func(node string) {
		fleet.RunSim("node", "kill", node)
		_, err := harness.Run(fleet.NewCommand(simulator, "--dir", fleet.Directory, "node", "start", node))
		requireSuccess(t, err)
	}
	oldHost := map[string]string{"host-0": "host-1", "host-1": "host-0"}[fleet.ListVMs()[0].Host]
	startRelease("gateway-1")
	startRelease(oldHost)
	sessions := fleet.OpenEachState("gateway-0")
	fleet.RunSim("node", "stop", "gateway-0")
	time.Sleep(time.Second)
	requireGateway(t, sessions, "gateway-0")

	fleet.RunSim("node", "kill", oldHost)
	fleet.RunSim("node", "start", oldHost)
	harness.WaitUntil(t, exitTimeout, func() error {
		if pid := fleet.GetNode("gateway-0").PID; pid != 0 {
			return fmt.Errorf("gateway-0 still runs as process %d", pid)
		}
		return nil
	})
	requireGateway(t, sessions, "gateway-2")

	// An agent that is rolled back drops the packets of a moved session.
	startRelease(oldHost)
	migration := fleet.RequireMigration(fleet.Guest.Name, 100*time.Millisecond, "--to", oldHost)
	duplex.RequireClientResets(t, sessions, client.CodeConnectionReset, migration.PauseTime, crashResetLimit)
}

func TestClusterPortSeparatesTheRoles(t *testing.T) {
	t.Parallel()
	cluster := startFleet(t, 2)
	gateways, err := cluster.NewControlClient("control-0", "").ListGateways(t.Context(), &ovgatev1.ListGatewaysRequest{})
	requireSuccess(t, err)
	incarnations := map[string]uint64{}
	for _, gateway := range gateways.Gateways {
		incarnations[gateway.Name], err = strconv.ParseUint(gateway.Incarnation, 16, 64)
		requireSuccess(t, err)
	}
	address := cluster.GetNodeFlag("gateway-0", "cluster-listen")
	newConfig := func(node string, protocols ...string) *tls.Config {
		directory := cluster.GetNodeFlag(node, "credentials")
		certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "node.pem"), filepath.Join(directory, "node-key.pem"))
		requireSuccess(t, err)
		return &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: protocols, InsecureSkipVerify: true} //nolint:gosec // The test checks only the server's refusals.
	}
	// isStreamAccepted reports whether the receiver confirms a read after the hello.
	isStreamAccepted := func(node, sender, receiver string) bool {
		conn, err := tls.Dial("tcp", address, newConfig(node, "ovgate-transfer/1"))
		if err != nil {
			return false
		}
		defer conn.Close()
		requireSuccess(t, conn.SetDeadline(time.Now().Add(harness.IOTimeout)))
		confirmation := make([]byte, 1)
		var hello bytes.Buffer
		_, _ = protodelim.MarshalTo(&hello, &ovgatev1.TransferHello{Sender: incarnations[sender], Receiver: incarnations[receiver]})
		_, helloErr := conn.Write(hello.Bytes())
		_, firstErr := conn.Read(confirmation)
		_, messageErr := protodelim.MarshalTo(conn, &ovgatev1.TransferMessage{})
		_, secondErr := conn.Read(confirmation)
		return errors.Join(helloErr, firstErr, messageErr, secondErr) == nil
	}
	for _, test := range []struct {
		node, sender, receiver string
		expected               bool
	}{
		{"gateway-1", "gateway-1", "gateway-0", true},
		{"host-0", "gateway-1", "gateway-0", false},
		{"control-0", "gateway-1", "gateway-0", false},
		{"gateway-0", "gateway-1", "gateway-0", false},
		{"gateway-1", "gateway-1", "gateway-1", false},
	} {
		if isAccepted := isStreamAccepted(test.node, test.sender, test.receiver); isAccepted != test.expected {
			t.Errorf("isAccepted is %t for %+v", isAccepted, test)
		}
	}
	for node, expected := range map[string]bool{"control-0": true, "gateway-1": false} {
		for _, protocols := range [][]string{{"http/1.1"}, {"http/1.1", "ovgate-transfer/1"}} {
			transport := &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
				return tls.Dial("tcp", address, newConfig(node, protocols...))
			}}
			response, err := (&http.Client{Transport: transport}).Post("https://gateway/ovgate.v1.GatewayService/ListSessions", "application/json", strings.NewReader("{}"))
			if err == nil {
				response.Body.Close()
			}
			if transport.CloseIdleConnections(); (err == nil) != expected {
				t.Errorf("the listing of %s with %v has returned error %v, expected a result: %t", node, protocols, err, expected)
			}
		}
	}
}
