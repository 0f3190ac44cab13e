package ownership

import (
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const publicPort = "20001"

func TestMain(m *testing.M) {
	harness.RunGuestProgramIfRequested()
	m.Run()
}

// mixedFleet is a fleet of the last release, whose nodes can change their version.
type mixedFleet struct {
	*fleet
	// agentPath is the link from which the simulator starts every agent.
	agentPath string
	// releasedForward is the local address of a client of the last release.
	releasedForward string
	// echoSessions are those of that client and of published ports. The fleet's own use the current client.
	echoSessions []net.Conn
}

// A fleet of the last release is upgraded one node at a time, and rolled back in the reverse order. After
// each step the VM moves through every host, so each version hands it to each other one.
func TestUpgradeFromReleaseAndRollBack(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	release, current := harness.BuildRelease(t), filepath.Dir(harness.GetBinary(t, "ovgated"))
	for name, order := range map[string]string{
		"hosts last":  "control-0 gateway-0 gateway-1 host-0 host-1 host-2",
		"hosts first": "host-1 host-0 host-2 gateway-0 gateway-1 control-0",
		"interleaved": "gateway-0 host-0 control-0 host-2 host-1 gateway-1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, nodes := startMixedFleet(t, release), strings.Fields(order)
			f.moveThroughHosts()
			for _, programs := range []string{current, release} {
				for _, node := range nodes {
					f.replaceNode(node, programs)
					harness.WaitUntil(t, harness.IOTimeout, func() error {
						_, err := harness.Run(f.NewOvgateCommand("vm", "place", "web", "--host=host-0"))
						return err
					})
					f.waitForPlacement("host-0")
					f.moveThroughHosts()
				}
				slices.Reverse(nodes)
			}
			_, err := f.newAgentClient("host-1").Attach(t.Context(), f.vm, math.MaxUint64, f.createGuestPort())
			requireError(t, err, "belongs to host host-0")
			f.requireAllExchanges()
		})
	}
}

func startMixedFleet(t *testing.T, release string) *mixedFleet {
	// The simulator takes the ovgated beside the program that created the cluster.
	directory := t.TempDir()
	f := &mixedFleet{agentPath: filepath.Join(directory, "ovgated")}
	requireSuccess(t, exec.Command("cp", filepath.Join(release, "ovgate-sim"), directory).Run())
	requireSuccess(t, os.Symlink(filepath.Join(release, "ovgated"), f.agentPath))
	f.fleet = newFleet(t, harness.StartWithSimulator(t, filepath.Join(directory, "ovgate-sim"), slices.Concat(fleetFlags, []string{"--publish"})...))
	f.StartLinuxEchoServer("web")
	f.RunOvgate("service", "create", "echo", "--overlay=default", fmt.Sprint("--port=", harness.EchoPort), "--backend", "web")
	publish := f.NewCommand(filepath.Join(release, "ovgate"), "service", "publish", "echo", "--public-port", publicPort)
	_, err := harness.Run(publish)
	requireSuccess(t, err)
	forward := f.NewCommand(filepath.Join(release, "ovgate"), "forward", "web", fmt.Sprint("0:", harness.EchoPort))
	f.releasedForward = strings.TrimPrefix(harness.StartProcess(t, forward), "listening on ")
	f.openEchoSessions()
	return f
}

func (f *mixedFleet) openEchoSessions() {
	addresses := []string{f.releasedForward}
	for _, gateway := range []string{"gateway-0", "gateway-1"} {
		addresses = append(addresses, net.JoinHostPort(f.GetNodeFlag(gateway, "public-address"), publicPort))
	}
	for _, address := range addresses {
		harness.WaitUntil(f.t, harness.IOTimeout, func() error {
			session, err := net.Dial("tcp", address)
			if err != nil {
				return err
			}
			f.t.Cleanup(func() { session.Close() })
			if err = harness.CheckEcho(session, harness.IOTimeout); err == nil {
				f.echoSessions = append(f.echoSessions, session)
			}
			return err
		})
	}
}

// replaceNode restarts the named node from the programs in a directory.
func (f *mixedFleet) replaceNode(name, programs string) {
	restartNode := func() {
		f.RunSim("node", "kill", name)
		_, err := harness.Run(f.NewCommand(filepath.Join(programs, "ovgate-sim"), "--dir", f.Directory, "node", "start", name))
		requireSuccess(f.t, err)
	}
	switch role, number, _ := strings.Cut(name, "-"); role {
	case "host":
		requireSuccess(f.t, os.Remove(f.agentPath))
		requireSuccess(f.t, os.Symlink(filepath.Join(programs, "ovgated"), f.agentPath))
		f.killAgent(name)
		f.startAgent(name)
	case "control":
		restartNode()
	case "gateway":
		// A session ends with its gateway process, so this stands for a drain.
		index := number[0] - '0'
		duplex.RequireClose(f.t, f.sessions[index])
		for _, session := range f.echoSessions {
			session.Close()
		}
		f.echoSessions = nil
		restartNode()
		f.sessions[index] = f.guest.OpenThrough(f.dialer, name)
	}
	f.requireAllExchanges()
	f.openEchoSessions()
}

func (f *mixedFleet) requireAllExchanges() {
	f.t.Helper()
	f.requireExchange()
	for _, session := range f.echoSessions {
		harness.RequireEcho(f.t, session)
	}
}

func (f *mixedFleet) moveThroughHosts() {
	for _, name := range []string{"host-1", "host-2", "host-0"} {
		f.migrateTo(name, "--abort")
		f.migrateTo(name)
		f.requireAllExchanges()
	}
	f.waitForRecordedHost("host-0")
	f.RunOvgate("host", "wait-reboot-safe", "host-2", "--timeout", harness.IOTimeout.String())
}
