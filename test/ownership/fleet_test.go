// Package ownership checks on real processes that only a VM's owner moves or deletes it, and that
// this rule costs no migration.
package ownership

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// maxDetectionDelay is the time in which an operator sees a misplaced VM.
const maxDetectionDelay = 10 * time.Second

// fleet has standalone agents by default, and the VM "web" on host-0 with a session through each of two gateways.
type fleet struct {
	*harness.Cluster
	guest    *duplex.Guest
	dialer   *client.Client
	t        *testing.T
	vm       host.VM
	sessions []*duplex.Session
}

var fleetFlags = []string{"--standalone-agents", "--controls=1", "--gateways=2", "--hosts=3", "--gateway-cores=2"}

func startFleet(t *testing.T, flags ...string) *fleet {
	testenv.RequireRoot(t)
	t.Parallel()
	return newFleet(t, harness.Start(t, slices.Concat(fleetFlags, flags)...))
}

func newFleet(t *testing.T, c *harness.Cluster) *fleet {
	f := &fleet{Cluster: c, t: t, guest: duplex.CreateGuest(t, c, "web", "host-0"), dialer: c.NewClient(client.Options{})}
	f.vm = harness.DecodeRows[host.VM](t, c.RunOvgate("vm", "list", "--output=json"))[0]
	f.sessions = []*duplex.Session{f.guest.OpenThrough(f.dialer, "gateway-0"), f.guest.OpenThrough(f.dialer, "gateway-1")}
	return f
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected %q in it", err, expected)
	}
}

func requireFailure(t *testing.T, command *exec.Cmd, expected string) {
	t.Helper()
	_, err := harness.Run(command)
	requireError(t, err, expected)
}

func (f *fleet) getAgentSocket(name string) string {
	return filepath.Join(f.Directory, "run", name, "agent.sock")
}

func (f *fleet) newAgentClient(name string) *host.Client {
	return host.NewClient(f.getAgentSocket(name))
}

func (f *fleet) newDeleteCommand(name string) *exec.Cmd {
	return f.NewCommand(harness.GetBinary(f.t, "ovgated"), "host", "delete", f.vm.ID.String(), "--api-socket", f.getAgentSocket(name))
}

// killAgent leaves the host's hypervisor and VMs running.
func (f *fleet) killAgent(name string) {
	requireSuccess(f.t, syscall.Kill(f.GetNode(name).PID, syscall.SIGKILL))
	harness.WaitUntil(f.t, harness.IOTimeout, func() error {
		if pid := f.GetNode(name).PID; pid != 0 {
			return fmt.Errorf("the agent of %s still has PID %d", name, pid)
		}
		return nil
	})
}

func (f *fleet) startAgent(name string) {
	f.RunSim("node", "start", name, "--timeout=1ms")
	harness.WaitUntil(f.t, harness.IOTimeout, func() error {
		_, err := f.newAgentClient(name).GetStatus(f.t.Context())
		return err
	})
}

func (f *fleet) restartAgentWithEmptyDisk(name string) {
	f.killAgent(name)
	requireSuccess(f.t, os.RemoveAll(f.GetNode(name).DataDirectory))
	f.startAgent(name)
}

func (f *fleet) migrateTo(name string, flags ...string) {
	f.t.Helper()
	f.RequireMigration("web", 20*time.Millisecond, append(flags, "--to", name)...)
}

func (f *fleet) requireExchange() {
	f.t.Helper()
	duplex.RequireExchange(f.t, f.sessions...)
}

// waitForRecordedHost waits until the directory has the VM on the named host, and opens a session.
func (f *fleet) waitForRecordedHost(expected string) {
	f.t.Helper()
	harness.WaitUntil(f.t, harness.IOTimeout, func() error {
		if vms := f.ListVMs(); len(vms) != 1 || vms[0].Host != expected {
			return fmt.Errorf("the directory has %+v, expected one VM on %s", vms, expected)
		}
		return nil
	})
	duplex.RequireClose(f.t, f.guest.Open(f.dialer))
}

// waitForPlacement waits until the named host's agent has the directory's epoch.
func (f *fleet) waitForPlacement(name string) {
	f.t.Helper()
	expected := model.Epoch(f.ListVMs()[0].Epoch)
	harness.WaitUntil(f.t, harness.IOTimeout, func() error {
		status, err := f.newAgentClient(name).GetStatus(f.t.Context())
		if err == nil && (len(status.VMs) != 1 || status.VMs[0].Location.Epoch != expected) {
			return fmt.Errorf("%s has %+v, expected epoch %d", name, status.VMs, expected)
		}
		return err
	})
}

// waitForProblem waits until the output of `ovgate status` has text, or lacks it if isExpected is false.
func (f *fleet) waitForProblem(text string, isExpected bool) {
	f.t.Helper()
	harness.WaitUntil(f.t, maxDetectionDelay, func() error {
		if status := f.RunOvgate("status"); strings.Contains(status, text) != isExpected {
			return fmt.Errorf("expected the presence of %q to be %t in the status:\n%s", text, isExpected, status)
		}
		return nil
	})
}
