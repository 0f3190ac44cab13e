package policy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// startOldControlTest has a current gateway, and a control node and a host of the last release.
func startOldControlTest(t *testing.T) (test policyTest, restartControl func(isReleased bool)) {
	t.Parallel()
	release, current := harness.BuildRelease(t), filepath.Dir(harness.GetBinary(t, "ovgated"))
	test = policyTest{harness.StartWithSimulator(t, filepath.Join(release, "ovgate-sim"), "--controls=1", "--gateways=1", "--hosts=1", "--gateway-cores=2"), t}
	restartNode := func(name, directory string) {
		test.RunSim("node", "kill", name)
		_, err := harness.Run(test.NewCommand(filepath.Join(directory, "ovgate-sim"), "--dir", test.Directory, "node", "start", name))
		requireSuccess(t, err)
	}
	test.RunSim("vm", "create", "web-1")
	restartNode("gateway-0", current)
	return test, func(isReleased bool) {
		restartNode("control-0", map[bool]string{true: release, false: current}[isReleased])
	}
}

func TestKnownBugTokenDeletionAtAnOldControlNodeKeepsItsSessions(t *testing.T) {
	test, _ := startOldControlTest(t)
	token := test.createToken("", "--user=alice")
	session := test.openSessionAs(token)
	test.RunOvgate("token", "delete", test.listTokens("")["alice"].Name)
	test.expectResult("unauthenticated", token, "connect", "web-1", "7")
	time.Sleep(5 * time.Second) // A revocation ends its sessions within this time.
	if err := harness.CheckEcho(session, harness.IOTimeout); err != nil {
		t.Errorf("the deleted token's session has ended with %v; if the bug is fixed, update the known issues", err)
	}
}

func TestKnownBugGatewayKeepsASuspensionAfterARollbackOfTheControlNodes(t *testing.T) {
	test, restartControl := startOldControlTest(t)
	restartControl(false)
	test.RunOvgate("tenant", "update", "demo", "--suspend")
	test.waitForFeeds()
	restartControl(true)
	test.waitForFeeds()
	// The old broker knows no suspension, so the refusal is the gateway's.
	if _, err := test.runAs("", "connect", "web-1", "7"); err == nil || !strings.Contains(err.Error(), "suspended") {
		t.Errorf("the dial returned %v, expected a refusal for the suspension; if the bug is fixed, update the known issues", err)
	}
}

func TestKnownBugUserRevocationMissesATokenThatAnOldControlNodeHasCreated(t *testing.T) {
	test, restartControl := startOldControlTest(t)
	alice := test.createToken("", "--user=alice", "--role=admin")
	descendant := test.createToken(alice, "--user=bob")
	restartControl(false)
	test.RunOvgate("user", "revoke", "alice", "--tenant=demo")
	test.expectResult("unauthenticated", alice, "whoami")
	if _, err := test.runAs(descendant, "whoami"); err != nil {
		t.Errorf("the descendant's request returned %v, expected success; if the bug is fixed, update the known issues", err)
	}
}

func TestKnownBugOldControlNodeIgnoresTheFenceOfARestore(t *testing.T) {
	test, restartControl := startOldControlTest(t)
	restartControl(false)
	path := filepath.Join(t.TempDir(), "ovgate.backup")
	test.RunOvgate("backup", path)
	test.RunSim("node", "kill", "control-0")
	requireSuccess(t, os.RemoveAll(test.GetNode("control-0").DataDirectory))
	_, err := harness.Run(test.NewCommand(harness.GetBinary(t, "ovgated"), append([]string{"restore", path}, test.ListNodeFlags("control-0")...)...))
	requireSuccess(t, err)
	createOverlay := func() error {
		_, err := test.runAs("", "overlay", "create", "new", "--tenant=demo", "--cidr=10.8.0.0/24")
		return err
	}
	restartControl(false)
	if err := createOverlay(); err == nil || !strings.Contains(err.Error(), "restore") {
		t.Fatalf("the current control node returned %v, expected a refusal until the confirmation", err)
	}
	restartControl(true)
	if err := createOverlay(); err != nil {
		t.Errorf("the old control node returned %v, expected an allocation; if the bug is fixed, update the known issues", err)
	}
}
