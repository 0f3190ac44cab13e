package controlplane

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// hasTextInFiles reports whether any file below directory contains text.
func hasTextInFiles(t *testing.T, directory, text string) (isFound bool) {
	requireSuccess(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // A directory or a deleted file has none.
		isFound = isFound || strings.Contains(string(content), text)
		return nil
	}))
	return isFound
}

// Each member is revoked in turn while it runs, so at least one of them is the leader at that time.
func TestForcedRemovalExcludesARunningStoreMember(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t)
	cluster.RunSim("vm", "create", "web")
	session := cluster.OpenEchoSession("web", "gateway-0")
	requireRefusal := func(expected string, arguments ...string) {
		t.Helper()
		if _, err := harness.Run(cluster.NewOvgateCommand(arguments...)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Fatalf("%q ended with %v, expected %q", arguments, err, expected)
		}
	}
	for index := range 3 {
		name, tenant := fmt.Sprint("control-", index), fmt.Sprint("created-after-removal-", index)
		lostSession := cluster.OpenEchoSession("web", "gateway-1")
		requireRefusal("--force", "node", "remove", name)
		cluster.RunOvgate("node", "remove", name, "--force")
		cluster.RunSim("node", "freeze", "gateway-1")
		select {
		case <-lostSession.Done():
		case <-time.After(5 * time.Second):
			t.Fatalf("without %s, the session of a frozen gateway is still open", name)
		}
		cluster.RunSim("node", "unfreeze", "gateway-1")
		cluster.RunOvgate("tenant", "create", tenant)
		requireRefusal("no majority", "node", "remove", fmt.Sprint("control-", (index+1)%3), "--force")
		cluster.RequireMigration("web", 0)
		harness.RequireEcho(t, session)
		harness.RequireEcho(t, cluster.OpenEchoSession("web", "gateway-1"))
		if hasTextInFiles(t, cluster.GetNode(name).DataDirectory, tenant) {
			t.Fatalf("%s received a write after its removal", name)
		}

		// New credentials readmit it without a restart.
		cluster.RunOvgate("node", "enroll", "--dir", filepath.Join(cluster.Directory, "credentials"), "--controls", name)
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			if !hasTextInFiles(t, cluster.GetNode(name).DataDirectory, tenant) {
				return fmt.Errorf("%s has not caught up", name)
			}
			return nil
		})
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			_, err := cluster.NewControlClient(name, "").RequestOffers(t.Context(), "web")
			return err
		})
	}
}
