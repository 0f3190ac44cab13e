package ownership

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// A wrong placement makes the recorded host differ from the real one, as a move without an offer does.
func TestDisownedVMIsReportedAndPlacedAgain(t *testing.T) {
	f := startFleet(t)
	f.RunOvgate("vm", "place", "web", "--host=host-2")
	f.waitForProblem("host host-2 does not have VM web", true)
	if count := harness.SumMetric(t, f.GetNode("control-0"), "ovgate_control_misplaced_vms"); count != 1 {
		t.Errorf("the metric counts %g misplaced VMs, expected 1", count)
	}
	token := "OVGATE_TOKEN=" + strings.TrimSpace(f.RunOvgate("token", "create", "--tenant=demo", "--role=admin"))
	for expected, arguments := range map[string][]string{
		`step "host" failed: host host-2 does not have VM web`: {"doctor", "web", "7"},
		"permission_denied": {"vm", "place", "web", "--host=host-1"},
	} {
		command := f.NewOvgateCommand(arguments...)
		command.Env = append(command.Env, token)
		requireFailure(t, command, expected)
	}
	requireFailure(t, f.NewOvgateCommand("vm", "place", "web", "--host=host-9"), `host "host-9" does not exist`)
	for _, session := range f.sessions {
		requireSuccess(t, session.EnterState(duplex.Active))
		session.SendIfActive()
	}

	f.RunOvgate("vm", "place", "web", "--host=host-0")
	f.requireExchange()
	f.waitForProblem("does not have", false)
	f.migrateTo("host-1")
	f.requireExchange()
	f.waitForRecordedHost("host-1")
	log, err := os.ReadFile(f.GetNode("control-0").LogFile)
	requireSuccess(t, err)
	if pattern := regexp.MustCompile(`msg=audit .*PlaceVM .*name=web .*previous_host=host-2 host=host-0`); !pattern.Match(log) {
		t.Errorf("the control node's log has no match of %s", pattern)
	}
}

// The backup predates two migrations and a placement. Only the gateways still have their proof.
func TestRestoredDirectoryAdoptsTheOwner(t *testing.T) {
	t.Parallel()
	for name, lastHost := range map[string]string{"after a placement": "host-1", "after a migration": "host-2"} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t)
			backupPath := filepath.Join(t.TempDir(), "ovgate.backup")
			f.RunOvgate("backup", backupPath)
			f.migrateTo("host-2")
			f.migrateTo("host-1")
			f.waitForRecordedHost("host-1")
			f.RunOvgate("vm", "place", "web", "--host=host-1")
			f.waitForPlacement("host-1")
			f.waitForRecordedHost("host-1")
			if lastHost != "host-1" {
				f.migrateTo(lastHost)
			}

			f.RunSim("node", "kill", "controls")
			for _, name := range []string{"host-0", "host-1", "host-2"} {
				f.restartAgentWithEmptyDisk(name)
			}
			f.requireExchange()
			requireSuccess(t, os.RemoveAll(f.GetNode("control-0").DataDirectory))
			_, err := harness.Run(f.NewCommand(harness.GetBinary(t, "ovgated"), append([]string{"restore", backupPath}, f.ListNodeFlags("control-0")...)...))
			requireSuccess(t, err)
			f.RunSim("node", "start", "controls")
			f.RunOvgate("confirm-restore", "--force")
			f.waitForRecordedHost(lastHost)
			f.migrateTo("host-0")
			f.requireExchange()
			f.waitForRecordedHost("host-0")
		})
	}
}

func TestVMOfARemovedHostIsPlacedElsewhere(t *testing.T) {
	f := startFleet(t)
	f.RunOvgate("node", "remove", "host-0", "--force")
	for _, name := range []string{"gateway-0", "gateway-1"} {
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			if count := harness.SumMetric(t, f.GetNode(name), "ovgate_gateway_heard_hosts"); count != 2 {
				return fmt.Errorf("%s hears %g hosts, expected 2", name, count)
			}
			return nil
		})
	}
	f.migrateTo("host-1")
	if recorded := f.ListVMs()[0].Host; recorded != "host-0" {
		t.Fatalf("the grant of a removed host has moved the VM to %s", recorded)
	}
	f.RunOvgate("vm", "place", "web", "--host=host-1")
	f.requireExchange()
}

// A host that has missed two placements would give its next destination a void grant.
func TestPlacementWaitsForItsHost(t *testing.T) {
	const deliveryTimeout = 2 * time.Second
	f := startFleet(t, "--standalone-agents=false")
	arguments := []string{"vm", "place", "web", "--host=host-0"}
	f.RunSim("fault", "partition", "host-0", "controls")
	f.RunOvgate(arguments...)
	expected := f.ListVMs()[0].Epoch + 1
	command, start := f.NewOvgateCommand(arguments...), time.Now()
	requireSuccess(t, command.Start())
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if vm := f.ListVMs()[0]; vm.Epoch != expected {
			return fmt.Errorf("the directory has %+v, expected epoch %d", vm, expected)
		}
		return nil
	})
	f.RunSim("fault", "heal")
	requireSuccess(t, command.Wait())
	if time.Since(start) >= deliveryTimeout {
		// The partition may have outlasted the command.
		f.RunOvgate(arguments...)
	}
	f.migrateTo("host-1")
	f.requireExchange()
}
