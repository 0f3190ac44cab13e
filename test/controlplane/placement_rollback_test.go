package controlplane

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestRestoreTakesBackAMovedVMAfterItsPlacementsSignerWasRemoved(t *testing.T) {
	t.Parallel()
	t.Run("running agent", func(t *testing.T) { checkRestoreAfterSignerRemoval(t, false) })
	t.Run("restarted agent", func(t *testing.T) { checkRestoreAfterSignerRemoval(t, true) })
}

func checkRestoreAfterSignerRemoval(t *testing.T, restartsAgent bool) {
	t.Parallel()
	creation := []string{"vm", "create", "web", "--host=host-0"}
	if restartsAgent {
		testenv.RequireRoot(t)
		creation = append(creation, "--kind=linux")
	}
	cluster := harness.Start(t, "--gateways=1", "--hosts=2", fmt.Sprint("--standalone-agents=", restartsAgent))
	test := webTest{cluster, t}
	waitForHost := func() {
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			if host := cluster.ListVMs()[0].Host; host != "host-1" {
				return fmt.Errorf("the directory has the VM on %s, expected host-1", host)
			}
			return nil
		})
	}
	cluster.RunSim(creation...)
	path := filepath.Join(t.TempDir(), "ovgate.backup")
	cluster.RunOvgate("backup", path)
	cluster.RequireMigration("web", 0)
	waitForHost()
	cluster.RunSim("node", "kill", "host-0") // It would repeat its grant.
	if restartsAgent {
		cluster.RunOvgate("node", "remove", "host-0", "--force") // The gateway would give its grant to the new agent.
	}
	// Any of them may have signed the placement.
	for index := range 3 {
		name := fmt.Sprint("control-", index)
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			_, err := harness.Run(cluster.NewOvgateCommand("node", "remove", name, "--force"))
			return err
		})
		cluster.RunOvgate("node", "enroll", "--dir", filepath.Join(cluster.Directory, "credentials"), "--controls", name)
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			_, err := cluster.NewControlClient(name, "").RequestOffers(t.Context(), "web")
			return err
		})
	}
	time.Sleep(5 * time.Second) // Nothing shows when the host has its new placement.

	cluster.RunSim("node", "kill", "controls")
	if restartsAgent {
		// The second process reads what the first has only loaded.
		for range 2 {
			killAgent(t, cluster, "host-1")
			cluster.RunSim("node", "start", "host-1", "--timeout=1s")
		}
	}
	for index := range 3 {
		requireSuccess(t, os.RemoveAll(cluster.GetNode(fmt.Sprint("control-", index)).DataDirectory))
	}
	requireSuccess(t, test.runControlCommand("restore", path))
	cluster.RunSim("node", "start", "controls")
	waitForHost()
}
