package controlplane

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

// An operator undoes an upgrade with the backup from before it. The gateway's history mark outlasts that in its file.
func TestUpgradeAfterARestoreByTheLastReleaseFencesNothing(t *testing.T) {
	t.Parallel()
	release, current := harness.BuildRelease(t), filepath.Dir(harness.GetBinary(t, "ovgated"))
	test := webTest{harness.StartWithSimulator(t, filepath.Join(release, "ovgate-sim"), "--controls=1", "--gateways=1", "--hosts=1", "--gateway-cores=2"), t}
	runProgram := func(directory, name string, arguments ...string) {
		t.Helper()
		_, err := harness.Run(test.NewCommand(filepath.Join(directory, name), arguments...))
		requireSuccess(t, err)
	}
	restartNode := func(directory, name string) {
		t.Helper()
		test.RunSim("node", "kill", name)
		runProgram(directory, "ovgate-sim", "--dir", test.Directory, "node", "start", name, "--timeout=10s")
	}
	test.RunSim("vm", "create", "web")
	backupPath := filepath.Join(t.TempDir(), "ovgate.backup")
	test.RunOvgate("backup", backupPath)
	restartNode(current, "control-0")
	restartNode(current, "gateway-0")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		_, err := os.Stat(filepath.Join(test.GetNodeFlag("gateway-0", "credentials"), "history.signed"))
		return err
	})

	restartNode(release, "gateway-0")
	test.RunSim("node", "kill", "control-0")
	requireSuccess(t, os.RemoveAll(test.GetNode("control-0").DataDirectory))
	runProgram(release, "ovgated", append([]string{"restore", backupPath}, test.ListNodeFlags("control-0")...)...)
	restartNode(release, "control-0")

	restartNode(current, "control-0")
	restartNode(current, "gateway-0")
	if status := test.RunOvgate("status"); strings.Contains(status, fenceNotice) {
		t.Fatalf("the store is fenced, expected the restore to account for the mark:\n%s", status)
	}
	test.waitForEcho("web")
}
