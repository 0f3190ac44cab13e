package controlplane

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// copyClusterDirectory returns the cluster directory of an admin machine, whose changes reach no node by themselves.
func (test webTest) copyClusterDirectory() string {
	directory := test.t.TempDir()
	// The running nodes write hidden temporary files there, which can vanish during the copy.
	_, err := harness.Run(test.NewCommand("rsync", "-r", "--exclude=.*", filepath.Join(test.Directory, "credentials")+"/", directory))
	requireSuccess(test.t, err)
	return directory
}

func countReloads(t *testing.T, node harness.Node) int {
	log, err := os.ReadFile(node.LogFile)
	requireSuccess(t, err)
	return strings.Count(string(log), "credentials reloaded")
}

// runRotationStep runs "ovgated ca STEP", and copies the credentials to all nodes but skippedNames.
func (test webTest) runRotationStep(adminDirectory, step string, skippedNames ...string) {
	_, err := harness.Run(test.NewCommand(harness.GetBinary(test.t, "ovgated"), "ca", step, "--dir", adminDirectory))
	requireSuccess(test.t, err)
	previousCounts := map[harness.Node]int{}
	for _, node := range test.ListNodes() {
		source := filepath.Join(adminDirectory, "nodes", node.Name)
		if _, err := os.Stat(source); err == nil && !slices.Contains(skippedNames, node.Name) {
			previousCounts[node] = countReloads(test.t, node)
			_, err := harness.Run(test.NewCommand("rsync", "-rI", "--exclude=revocation*", source, filepath.Join(test.Directory, "credentials", "nodes")))
			requireSuccess(test.t, err)
		}
	}
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		for node, previousCount := range previousCounts {
			if countReloads(test.t, node) == previousCount {
				return fmt.Errorf("%s has not reloaded its credentials", node.Name)
			}
		}
		return nil
	})
}

// logIn repeats the login with the operator's token until it succeeds.
func (test webTest) logIn() {
	token, err := os.ReadFile(filepath.Join(test.Directory, "credentials", "operator-token"))
	requireSuccess(test.t, err)
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		command := test.NewOvgateCommand("login", "--token-stdin")
		command.Stdin = strings.NewReader(string(token))
		_, err := harness.Run(command)
		return err
	})
}

func TestRetiredCAExcludesOnlyTheNodesWithoutANewCertificate(t *testing.T) {
	test := startWebTest(t)
	test.RunSim("vm", "create", "db", "--host=host-1")
	adminDirectory := test.copyClusterDirectory()
	session, outdatedSession := test.OpenEchoSession("web", "gateway-0"), test.OpenEchoSession("web", "gateway-1")
	test.runRotationStep(adminDirectory, "add")
	test.logIn()
	test.runRotationStep(adminDirectory, "activate", "host-1", "gateway-1")
	test.runRotationStep(adminDirectory, "retire", "host-1", "gateway-1")
	select {
	case <-outdatedSession.Done():
	case <-time.After(time.Minute):
		t.Fatal("the session of a gateway with a certificate of the retired CA is still open")
	}
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if output, err := test.Connect("db", harness.EchoPort, "secret"); err == nil {
			return fmt.Errorf("a VM on a host with a certificate of the retired CA answered %q", output)
		}
		return nil
	})
	harness.RequireEcho(t, session)

	// New credentials readmit both.
	test.runRotationStep(adminDirectory, "retire", "control-0", "host-0", "gateway-0")
	harness.RequireEcho(t, test.OpenEchoSession("db", "gateway-1"))
	harness.RequireEcho(t, session)
}

func TestTokenLogsInAfterARestoreFromBeforeAReplacementOfTheCA(t *testing.T) {
	test := startWebTest(t)
	rollBack, adminDirectory := test.takeUnconfirmedBackup(), test.copyClusterDirectory()
	for _, step := range []string{"add", "activate", "retire"} {
		test.runRotationStep(adminDirectory, step)
	}
	rollBack()
	test.logIn()
	test.RunOvgate("confirm-restore", "--force")
	test.RunOvgate("tenant", "list")
}

func TestRestoreFromBeforeAReplacementOfTheCAAwaitsACutOffHost(t *testing.T) {
	test := startWebTest(t)
	rollBack, adminDirectory := test.takeUnconfirmedBackup(), test.copyClusterDirectory()
	for _, step := range []string{"add", "activate", "retire"} {
		test.runRotationStep(adminDirectory, step)
	}
	test.RunSim("fault", "partition", "host-1", "controls,gateways")
	rollBack()
	harness.WaitUntil(t, time.Minute, func() error {
		log, err := os.ReadFile(test.GetNode("control-0").LogFile)
		if err == nil && !regexp.MustCompile(`revoking a node .*host-1`).Match(log) {
			return errors.New("the certificate of host-1 from the backup is not revoked")
		}
		return err
	})
	test.logIn()
	test.RunOvgate("confirm-restore", "--force")
	const refusal = "have not reported their VMs since: host-1;"
	test.requireRefusal(refusal, "overlay", "create", "new", "--tenant=demo", "--cidr=10.8.0.0/24")
	test.RunSim("fault", "heal")
	test.waitForStatus(refusal, false)
	test.RunOvgate("overlay", "create", "new", "--tenant=demo", "--cidr=10.8.0.0/24")
}

func TestRenewedGatewayKeepsItsSessionsWithoutTheControlPlane(t *testing.T) {
	for _, event := range []string{"retirement", "restore", "early partition"} {
		t.Run(event, func(t *testing.T) {
			test := startWebTest(t)
			session := test.OpenEchoSession("web", "gateway-1")
			adminDirectory := test.copyClusterDirectory()
			test.runRotationStep(adminDirectory, "add")
			test.logIn()
			rollBack := test.takeBackup()
			if event == "early partition" {
				test.RunSim("fault", "partition", "gateway-1", "controls")
				test.runRotationStep(adminDirectory, "activate")
			} else {
				test.runRotationStep(adminDirectory, "activate")
				// The confirmation is a report after the reload, which the control node stores within a second.
				test.RunOvgate("gateway", "drain", "gateway-1")
				time.Sleep(2 * time.Second)
				test.RunSim("fault", "partition", "gateway-1", "controls")
			}
			test.runRotationStep(adminDirectory, "retire")
			if event == "restore" {
				rollBack()
			}
			select {
			case <-session.Done():
				t.Fatalf("the session ended with %v", session.Err())
			case <-time.After(20 * time.Second):
			}
			harness.RequireEcho(t, session)
		})
	}
}
