package failover

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// The frozen holder never learns of the deletion.
func TestDeletedTokenPreventsFailover(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 2)
	kept := fleet.openSession("gateway-0")
	var created struct {
		Token  struct{ Name string }
		Secret string
	}
	requireSuccess(t, json.Unmarshal([]byte(fleet.RunOvgate("token", "create", "--tenant", "demo", "--user", "alice", "--output", "json")), &created))
	fleet.Dialer = fleet.Dialer.WithToken(created.Secret)
	revoked := fleet.openSession("gateway-0")
	// No gateway takes a session before the deletion.
	fleet.RunOvgate("gateway", "drain", "gateway-1")
	start := time.Now()
	fleet.RunSim("node", "freeze", "gateway-0")
	fleet.RunOvgate("token", "delete", created.Token.Name)
	fleet.RunOvgate("gateway", "undrain", "gateway-1")
	duplex.RequireClientResets(t, revoked, client.CodeGatewayLost, start, 2*duplex.Timeout)
	requireMessage(t, revoked, "the session's token was deleted")
	fleet.requireFailover(kept, "gateway-0")
}

// The client learns the removal's time from its holder, and the removed gateway's name only from a broker.
func TestFailoverLearnsOfARemovalFirst(t *testing.T) {
	t.Parallel()
	fleet, stateDirectory := startFleet(t, 3), t.TempDir()
	fleet.Dialer = fleet.NewClient(client.Options{Failover: true, StateDirectory: stateDirectory})
	sessions := fleet.openSession("gateway-0")
	fleet.RunSim("node", "kill", "gateway-2")
	fleet.RunOvgate("node", "remove", "gateway-2", "--force")
	time.Sleep(3 * time.Second) // The holder's next list of witnesses follows within a second.
	duplex.RequireExchange(t, sessions...)
	fleet.RunSim("node", "kill", "gateway-0")
	fleet.requireFailover(sessions, "gateway-0")
	paths, _ := filepath.Glob(filepath.Join(stateDirectory, "revocations-*.json"))
	if len(paths) != 1 {
		t.Fatalf("the client has the revocation files %q, expected one", paths)
	}
	if saved, err := os.ReadFile(paths[0]); !strings.Contains(string(saved), "gateway-2") {
		t.Errorf("the client's revocations are %q, expected that of gateway-2: %v", saved, err)
	}
}

// The holder has acknowledged the guest's bytes, which the successor of a killed agent lacks.
func TestLostRecordEndsTheSessionWithoutEOF(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 2, "--standalone-agents")
	restartAgent := func() {
		fleet.stopAgent("host-0", syscall.SIGKILL)
		fleet.RunSim("node", "start", "host-0")
	}
	idle, blocked := fleet.openSession("gateway-0"), fleet.openSession("gateway-0")
	requireSuccess(t, blocked[0].EnterState(duplex.Blocked))

	// The holder's claim completes the new record, which lacks only the earlier bytes.
	restartAgent()
	duplex.RequireExchange(t, idle...)
	fleet.waitForClaims(2)
	start := time.Now()
	fleet.RunSim("node", "kill", "gateway-0")
	duplex.RequireClientResets(t, blocked, client.CodeGatewayLost, start, 2*duplex.Timeout)
	requireMessage(t, blocked, "lacks bytes")
	duplex.RequireGuestResets(t, blocked, start, 2*duplex.Timeout)
	fleet.requireFailover(idle, "gateway-0")

	// Without such a claim, the state file's fence grants nothing.
	fleet.RunSim("node", "start", "gateway-0")
	fleet.RunOvgate("gateway", "drain", "gateway-0")
	start = time.Now()
	fleet.RunSim("node", "kill", "gateway-1")
	restartAgent()
	fleet.RunOvgate("gateway", "undrain", "gateway-0")
	duplex.RequireClientResets(t, idle, client.CodeGatewayLost, start, 2*duplex.Timeout)
	requireMessage(t, idle, "no record")
}

func TestReleasedNodesEndTheSessionAsWithoutFailover(t *testing.T) {
	t.Parallel()
	simulator := filepath.Join(harness.BuildRelease(t), "ovgate-sim")
	for node, expected := range map[string]string{"gateway-0": "no failover ticket", "host-0": "too old", "control-0": "too old"} {
		t.Run(node, func(t *testing.T) {
			t.Parallel()
			fleet := startFleet(t, 2)
			fleet.RequireMigration(fleet.Guest.Name, 50*time.Millisecond, "--to", "host-1")
			fleet.RunSim("node", "kill", node)
			_, err := harness.Run(fleet.NewCommand(simulator, "--dir", fleet.Directory, "node", "start", node))
			requireSuccess(t, err)
			sessions := fleet.OpenEachState("gateway-0")
			fleet.RequireMigration(fleet.Guest.Name, 50*time.Millisecond, "--to", "host-0")
			duplex.RequireExchange(t, sessions...)
			start := time.Now()
			fleet.RunSim("node", "kill", "gateway-0")
			duplex.RequireClientResets(t, sessions, client.CodeGatewayLost, start, duplex.Timeout)
			if node != "control-0" { // A current agent waits for another attempt.
				duplex.RequireGuestResets(t, sessions, start, duplex.Timeout)
			}
			requireMessage(t, sessions, expected)
		})
	}
}

// The only gateway returns after the warning.
func TestConnectWarnsWhileItWaits(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "3")
	cluster.RunSim("vm", "create", "web")
	config, err := client.LoadConfig(cluster.ConfigFile)
	requireSuccess(t, err)
	config.Failover = true
	path := filepath.Join(t.TempDir(), "config.yaml")
	requireSuccess(t, config.Save(path))

	type process struct {
		input          io.WriteCloser
		output, errors *bufio.Reader
		wait           func() error
	}
	requireEcho := func(p process, line string) {
		_, writeErr := io.WriteString(p.input, line)
		if echo, err := p.output.ReadString('\n'); echo != line {
			t.Fatalf("the echo is %q, expected %q: %v", echo, line, errors.Join(writeErr, err))
		}
	}
	startConnect := func(flags ...string) process {
		command := cluster.NewOvgateCommand(append(flags, "connect", "web", fmt.Sprint(harness.EchoPort))...)
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		messages, messagesErr := command.StderrPipe()
		requireSuccess(t, errors.Join(inputErr, outputErr, messagesErr, command.Start()))
		for _, pipe := range []io.Reader{output, messages} {
			requireSuccess(t, pipe.(*os.File).SetReadDeadline(time.Now().Add(6*harness.IOTimeout)))
		}
		p := process{input, bufio.NewReader(output), bufio.NewReader(messages), command.Wait}
		requireEcho(p, "before\n")
		return p
	}
	waiting, overridden := []process{startConnect("--failover"), startConnect("--config", path)}, startConnect("--config", path, "--failover=false")
	cluster.RunSim("node", "kill", "gateway-0")
	if messages, _ := io.ReadAll(overridden.errors); overridden.wait() == nil || !strings.Contains(string(messages), "gateway_lost") {
		t.Errorf("stderr is %q with --failover=false, expected gateway_lost", messages)
	}
	for _, p := range waiting {
		if line, err := p.errors.ReadString('\n'); !strings.Contains(line, "waiting for another one") {
			t.Fatalf("stderr is %q, expected a warning: %v", line, err)
		}
	}
	// The client asks no witness after the verdict. This outlasts the 5 s after which it would report their silence.
	time.Sleep(5 * time.Second)
	cluster.RunSim("node", "start", "gateway-0")
	for _, p := range waiting {
		requireEcho(p, "after\n")
		requireSuccess(t, p.input.Close())
		if messages, _ := io.ReadAll(p.errors); strings.Contains(string(messages), "waiting for the network") {
			t.Errorf("stderr is %q, expected no warning about the network", messages)
		}
		requireSuccess(t, p.wait())
	}
}
