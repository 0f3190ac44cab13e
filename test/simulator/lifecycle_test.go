package simulator

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestMain(m *testing.M) {
	harness.RunGuestProgramIfRequested()
	m.Run()
}

var smallFleet = []string{"--controls", "1", "--gateways", "1", "--hosts", "2"}

func newSimCommand(t *testing.T, directory string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), harness.GetBinary(t, "ovgate-sim"), append([]string{"--dir", directory}, arguments...)...)
}

func runSim(t *testing.T, directory string, arguments ...string) {
	t.Helper()
	if _, err := harness.Run(newSimCommand(t, directory, arguments...)); err != nil {
		t.Fatal(err)
	}
}

// checkNoProcess fails if the command line of any process names directory.
func checkNoProcess(directory string) error {
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(directory)) {
			err = errors.Join(err, fmt.Errorf("%s is %q", path, content))
		}
	}
	return err
}

func TestDownEndsDetachedCluster(t *testing.T) {
	// The path has a space, and exceeds the length of a socket address.
	directory := filepath.Join(t.TempDir(), "state "+strings.Repeat("x", 120))
	down := exec.Command(harness.GetBinary(t, "ovgate-sim"), "--dir", directory, "down")
	t.Cleanup(func() { _, _ = harness.Run(down) })
	up := append([]string{"up", "--detach"}, smallFleet...)
	for range 2 {
		runSim(t, directory, up...)
		if _, err := harness.Run(newSimCommand(t, directory, up...)); err == nil || !strings.Contains(err.Error(), "is running") {
			t.Fatalf("a second up returned %v, expected a refusal", err)
		}
		runSim(t, directory, "vm", "create", "web")
		runSim(t, directory, "node", "freeze", "gateway-0")
		runSim(t, directory, "fault", "network", "--loss", "0.01")
		runSim(t, directory, "down")
		if err := checkNoProcess(directory); err != nil {
			t.Fatal(err)
		}
	}
}

func TestKilledUpEndsItsNodes(t *testing.T) {
	directory := t.TempDir()
	up := newSimCommand(t, directory, append([]string{"up"}, smallFleet...)...)
	harness.StartProcess(t, up)
	runSim(t, directory, "node", "kill", "host-0")
	runSim(t, directory, "node", "start", "host-0")
	runSim(t, directory, "node", "freeze", "host-1")
	if err := up.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	harness.WaitUntil(t, harness.IOTimeout, func() error { return checkNoProcess(directory) })
}

func TestUpReportsInvalidDaemonFlag(t *testing.T) {
	directory := t.TempDir()
	_, err := harness.Run(newSimCommand(t, directory, append([]string{"up", "--detach", "--engine", "steam"}, smallFleet...)...))
	if err == nil || !strings.Contains(err.Error(), "gateway-0 exited") {
		t.Errorf("up returned %v, expected the gateway's exit", err)
	}
	if err := checkNoProcess(directory); err != nil {
		t.Error(err)
	}
}

func TestGatewayNodeRunsSeveralProcesses(t *testing.T) {
	c := harness.Start(t, append([]string{"--gateway-processes", "2"}, smallFleet...)...)
	c.RunSim("node", "start", "gateway-0", "--process", "2")
	addresses := map[string]bool{}
	for _, gateway := range c.ListGateways() {
		addresses[gateway.IngressAddress] = true
	}
	if len(addresses) != 3 {
		t.Errorf("ingress addresses are %v, expected 3", addresses)
	}
	c.RunSim("node", "kill", "gateway-0")
	for _, node := range c.ListNodes() {
		if (node.PID == 0) != (node.Role == "gateway") {
			t.Errorf("process %d of %s has PID %d", node.ProcessIndex, node.Name, node.PID)
		}
	}
}

func TestLinuxVM(t *testing.T) {
	testenv.RequireRoot(t)
	for _, isStandalone := range []bool{false, true} {
		agentFlag := fmt.Sprint("--standalone-agents=", isStandalone)
		t.Run(agentFlag, func(t *testing.T) {
			c := harness.Start(t, append([]string{agentFlag}, smallFleet...)...)
			c.RunSim("vm", "create", "box", "--kind", "linux")
			_, err := harness.Run(c.NewSimCommand("vm", "exec", "box", "--", "sh", "-c", "exit 3"))
			if exitErr, ok := errors.AsType[*exec.ExitError](err); !ok || exitErr.ExitCode() != 3 {
				t.Fatalf("vm exec returned %v, expected exit status 3", err)
			}
			c.StartLinuxEchoServer("box")
			connection := dial(t, c.StartForward("box", 7))
			for range 3 {
				harness.RequireEcho(t, connection)
				c.RunSim("vm", "migrate", "box")
			}
			if isStandalone {
				restartAgents(t, c)
			}
			harness.RequireEcho(t, connection)
			c.RunSim("down")
			connection.Close()
			harness.WaitUntil(t, harness.IOTimeout, func() error { return checkNoProcess(c.Directory) })
		})
	}
}

// restartAgents kills and starts the standalone agents, while the hypervisors keep their VMs.
func restartAgents(t *testing.T, c *harness.Cluster) {
	for _, name := range []string{"host-0", "host-1"} {
		if err := syscall.Kill(c.GetNode(name).PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			if pid := c.GetNode(name).PID; pid != 0 {
				return fmt.Errorf("agent of %s still has PID %d", name, pid)
			}
			return nil
		})
		c.RunSim("node", "start", name)
	}
}
