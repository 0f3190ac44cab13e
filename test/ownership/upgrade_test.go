package ownership

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// A fleet of the last release, which has no grants, is upgraded one node at a time. After each step
// the VM moves through every host, so each version hands it to each other one.
func TestUpgradeFromRelease(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	release := harness.BuildRelease(t)
	for name, order := range map[string]string{
		"hosts last":  "control-0 gateway-0 gateway-1 host-0 host-1 host-2",
		"hosts first": "host-1 host-0 host-2 gateway-0 gateway-1 control-0",
		"interleaved": "gateway-0 host-0 control-0 host-2 host-1 gateway-1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The simulator starts every agent from the ovgated beside the program that created the cluster.
			directory := t.TempDir()
			agentPath := filepath.Join(directory, "ovgated")
			requireSuccess(t, exec.Command("cp", filepath.Join(release, "ovgate-sim"), directory).Run())
			requireSuccess(t, os.Symlink(filepath.Join(release, "ovgated"), agentPath))
			f := newFleet(t, harness.StartWithSimulator(t, filepath.Join(directory, "ovgate-sim"), fleetFlags...))
			f.moveThroughHosts()
			requireSuccess(t, os.Remove(agentPath))
			requireSuccess(t, os.Symlink(harness.GetBinary(t, "ovgated"), agentPath))

			isUpgraded := map[string]bool{}
			for node := range strings.FieldsSeq(order) {
				f.upgradeNode(node)
				isUpgraded[node] = true
				// The nodes of the release know no generations either.
				if isUpgraded["control-0"] && isUpgraded["host-0"] {
					harness.WaitUntil(t, harness.IOTimeout, func() error {
						_, err := harness.Run(f.NewOvgateCommand("vm", "place", "web", "--host=host-0"))
						return err
					})
					f.waitForPlacement("host-0")
				} else if isUpgraded["control-0"] {
					requireFailure(t, f.NewOvgateCommand("vm", "place", "web", "--host=host-0"), "upgrade it first")
				}
				f.moveThroughHosts()
			}
			_, err := f.newAgentClient("host-1").Attach(t.Context(), f.vm, math.MaxUint64, f.createGuestPort())
			requireError(t, err, "belongs to host host-0")
			f.requireExchange()
		})
	}
}

func (f *fleet) upgradeNode(name string) {
	switch role, number, _ := strings.Cut(name, "-"); role {
	case "host":
		f.killAgent(name)
		f.startAgent(name)
	case "control":
		f.RunSim("node", "kill", name)
		f.RunSim("node", "start", name)
	case "gateway":
		// A session ends with its gateway process, so this stands for a drain.
		index := number[0] - '0'
		duplex.RequireClose(f.t, f.sessions[index])
		f.RunSim("node", "kill", name)
		f.RunSim("node", "start", name)
		f.sessions[index] = f.guest.OpenThrough(f.dialer, name)
	}
	f.requireExchange()
}

func (f *fleet) moveThroughHosts() {
	for _, name := range []string{"host-1", "host-2", "host-0"} {
		f.migrateTo(name, "--abort")
		f.migrateTo(name)
		f.requireExchange()
	}
	f.waitForRecordedHost("host-0")
	f.RunOvgate("host", "wait-reboot-safe", "host-2", "--timeout", harness.IOTimeout.String())
}
