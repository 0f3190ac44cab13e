package controlplane

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// webTest has two gateways and the VM "web" on host-0.
type webTest struct {
	*harness.Cluster
	t *testing.T
}

func startWebTest(t *testing.T, flags ...string) webTest {
	t.Parallel()
	c := harness.Start(t, append([]string{"--controls=1", "--gateways=2", "--hosts=2", "--gateway-cores=2"}, flags...)...)
	c.RunSim("vm", "create", "web", "--host=host-0")
	return webTest{c, t}
}

func (test webTest) runControlCommand(arguments ...string) error {
	_, err := harness.Run(test.NewCommand(harness.GetBinary(test.t, "ovgated"), append(arguments, test.ListNodeFlags("control-0")...)...))
	return err
}

// takeBackup returns the function that restores the backup, and confirms it without repeating any change.
func (test webTest) takeBackup() (rollBack func()) {
	restoreBackup := test.takeUnconfirmedBackup()
	return func() {
		restoreBackup()
		test.RunOvgate("confirm-restore", "--force")
	}
}

// takeUnconfirmedBackup returns the function that only restores the backup.
func (test webTest) takeUnconfirmedBackup() (restoreBackup func()) {
	path := filepath.Join(test.t.TempDir(), "ovgate.backup")
	test.RunOvgate("backup", path)
	return func() {
		test.RunSim("node", "kill", "controls")
		for _, node := range test.ListNodes() {
			if node.Role == "control" {
				requireSuccess(test.t, os.RemoveAll(node.DataDirectory))
			}
		}
		requireSuccess(test.t, test.runControlCommand("restore", path))
		test.RunSim("node", "start", "controls")
	}
}

// copyDisk returns the function that restarts the control node on the copy, and confirms that without repeating any change.
func (test webTest) copyDisk() (rollBack func()) {
	restartOnCopy := test.copyUnconfirmedDisk()
	return func() {
		restartOnCopy()
		test.waitForStatus(fenceNotice, true)
		test.RunOvgate("confirm-restore", "--force", "--ports")
	}
}

// copyUnconfirmedDisk returns the function that only restarts the control node on the copy.
func (test webTest) copyUnconfirmedDisk() (restartOnCopy func()) {
	test.RunSim("node", "kill", "controls")
	restoreDisk := saveDisk(test.t, test.GetNode("control-0").DataDirectory, false)
	test.RunSim("node", "start", "controls")
	test.waitForStatus("have not reported", false) // The hosts then have a history mark that the copy lacks.
	return func() {
		test.RunSim("node", "kill", "controls")
		restoreDisk()
		test.RunSim("node", "start", "controls")
	}
}

func (test webTest) waitForState(name, expected string) {
	test.t.Helper()
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		gateways := test.ListGateways()
		if !slices.ContainsFunc(gateways, func(gateway harness.Gateway) bool { return gateway.Name == name && gateway.State == expected }) {
			return fmt.Errorf("the gateways are %v, expected %s to be %s", gateways, name, expected)
		}
		return nil
	})
}

func (test webTest) requireRefusal(expected string, arguments ...string) {
	test.t.Helper()
	if _, err := harness.Run(test.NewOvgateCommand(arguments...)); err == nil || !strings.Contains(err.Error(), expected) {
		test.t.Fatalf("ovgate %s ended with %v, expected %q", arguments, err, expected)
	}
}

func TestCanceledDeadlineResetsNoSessionAfterARollback(t *testing.T) {
	t.Parallel()
	for source, saveStore := range map[string]func(webTest) func(){"backup": webTest.takeBackup, "disk": webTest.copyDisk} {
		for _, deadline := range []time.Duration{0, 10 * time.Second} {
			t.Run(fmt.Sprint(source, "/", deadline), func(t *testing.T) {
				test := startWebTest(t)
				test.RunOvgate("gateway", "drain", "gateway-0", "--deadline", deadline.String(), "--transfer=false")
				deadlineTime := time.Now().Add(deadline)
				rollBack := saveStore(test)
				test.RunOvgate("gateway", "undrain", "gateway-0")
				session := test.OpenEchoSession("web", "gateway-0")
				rollBack()
				time.Sleep(max(time.Until(deadlineTime), 3*time.Second))
				harness.RequireEcho(t, session)

				test.RunOvgate("gateway", "drain", "gateway-0", "--deadline=0s", "--transfer=false")
				test.waitForState("gateway-0", "drained")
			})
		}
	}
}

func TestRestoreUndoesALaterDrain(t *testing.T) {
	test := startWebTest(t)
	rollBack := test.takeBackup()
	test.RunOvgate("gateway", "drain", "gateway-0", "--deadline=1h", "--transfer=false")
	rollBack()
	test.waitForState("gateway-0", "ready")
	test.OpenEchoSession("web", "gateway-0")
}

func TestOldDiskKeepsLaterDrainsAndAcceptsNewOnes(t *testing.T) {
	test := startWebTest(t)
	test.RunOvgate("gateway", "drain", "gateway-0")
	rollBack := test.copyDisk()
	// These raise the revisions above any that the old disk reaches in this test.
	for index := range 40 {
		test.RunOvgate("tenant", "create", fmt.Sprint("tenant-", index))
	}
	test.RunOvgate("gateway", "undrain", "gateway-0")
	test.RunOvgate("gateway", "drain", "gateway-1")
	rollBack()
	test.waitForState("gateway-0", "ready")
	test.waitForState("gateway-1", "drained")

	test.OpenEchoSession("web", "gateway-0")
	test.RunOvgate("gateway", "drain", "gateway-0", "--deadline=0s", "--transfer=false")
	test.RunOvgate("gateway", "undrain", "gateway-1")
	test.waitForState("gateway-0", "drained")
	test.OpenEchoSession("web", "gateway-1")
}

func TestDrainWaitsForAProcessThatTheBackupLacks(t *testing.T) {
	test := startWebTest(t, "--gateways=1")
	test.RunSim("node", "kill", "gateway-0")
	test.waitForState("gateway-0", "dead")
	rollBack := test.takeBackup()
	test.RunSim("node", "start", "gateway-0")
	session := test.OpenEchoSession("web", "gateway-0")
	test.RunSim("fault", "partition", "gateway-0", "controls")
	rollBack()

	result := make(chan error, 1)
	drain := test.NewOvgateCommand("gateway", "drain", "gateway-0", "--wait")
	go func() {
		_, err := harness.Run(drain)
		result <- err
	}()
	select {
	case err := <-result:
		t.Fatalf("drain --wait ended with error %v while a session is open", err)
	case <-time.After(4 * time.Second):
	}
	test.waitForState("gateway-0", "unavailable")
	test.RunSim("fault", "heal")
	test.waitForState("gateway-0", "draining")
	harness.RequireEcho(t, session)
	session.Abort()
	requireSuccess(t, <-result)
}

func TestOverlayRevisionOfALostHistoryIsNoCoverage(t *testing.T) {
	test := startWebTest(t)
	rollBack := test.copyDisk()
	for index := range 40 {
		test.RunOvgate("overlay", "create", fmt.Sprint("lost-", index), "--tenant=demo", "--cidr=10.1.0.0/24")
	}
	// The stall keeps the gateways from learning the other history.
	test.RunSim("fault", "location-updates", "--stall")
	test.RunSim("vm", "create", "cause-of-the-stall")
	rollBack()
	test.RunOvgate("overlay", "create", "second", "--tenant=demo", "--cidr=10.2.0.0/24")
	importVM := test.NewOvgateCommand("vm", "import", "-")
	importVM.Stdin = strings.NewReader("provider_id,name,overlay,host\np-1,db,second,host-0\n")
	_, err := harness.Run(importVM)
	requireSuccess(t, err)
	test.waitForState("gateway-0", "ready")
	if offers, err := test.NewControlClient("control-0", "").RequestOffers(t.Context(), "db"); err == nil || !strings.Contains(err.Error(), "overlay_not_applied") {
		t.Errorf("the broker made %d offers with error %v, expected overlay_not_applied", len(offers), err)
	}
}

func TestRestoreQuarantinesLaterPublicPorts(t *testing.T) {
	test := startWebTest(t, "--publish")
	for _, name := range []string{"owner", "other"} {
		test.RunOvgate("service", "create", name, "--overlay=default", "--port=7", "--backend=web")
	}
	rollBack := test.takeBackup()
	test.RunOvgate("service", "publish", "owner", "--public-port=20007")
	// The feed is ordered, so a gateway that confirms this has the publication.
	test.RunOvgate("gateway", "drain", "gateway-0")
	rollBack()
	test.RunOvgate("confirm-restore", "--ports")
	time.Sleep(4 * time.Second) // Asking earlier would take the port.
	test.requireRefusal("in quarantine", "service", "publish", "other", "--public-port=20007")
	test.RunOvgate("service", "publish", "owner", "--public-port=20007")
}

func waitForReadiness(t *testing.T, url, expected string) {
	t.Helper()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		response, err := http.Get(url)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if reason, _ := io.ReadAll(response.Body); !strings.Contains(string(reason), expected) {
			return fmt.Errorf("%s says %q, expected %q", url, reason, expected)
		}
		return nil
	})
}

func TestLostStoreIsReplacedOnlyByTheOperator(t *testing.T) {
	t.Parallel()
	for _, evidence := range []string{"store-exists-", "a running gateway"} {
		t.Run(evidence, func(t *testing.T) {
			test := startWebTest(t, "--controls=3")
			test.RunSim("node", "kill", "controls")
			if evidence == "a running gateway" {
				// New machines get their credentials from the cluster directory, without the marker.
				markers, _ := filepath.Glob(filepath.Join(test.GetNodeFlag("control-0", "credentials"), "../*/store-exists-*"))
				for _, marker := range markers {
					requireSuccess(t, os.Remove(marker))
				}
				time.Sleep(4 * time.Second) // A younger cluster listens for a shorter time.
			} else {
				test.RunSim("node", "kill", "gateways")
			}
			for _, name := range controlNames {
				requireSuccess(t, os.RemoveAll(test.GetNode(name).DataDirectory))
			}
			test.RunSim("node", "start", "controls", "--timeout=1ms")
			test.requireRefusal("unavailable", "tenant", "list", "--connect-timeout=5s")
			for _, name := range controlNames {
				waitForReadiness(t, strings.TrimSuffix(test.GetNode(name).MetricsURL, "metrics")+"readyz", evidence)
			}

			test.RunSim("node", "kill", "control-0")
			requireSuccess(t, test.runControlCommand("create-store"))
			test.RunSim("node", "start", "controls")
			test.RunOvgate("tenant", "create", "demo")
		})
	}
}
