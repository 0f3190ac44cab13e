package statefile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// Writing the records again and removing the later file beside the socket is the rollback of both directories to a snapshot.
func TestKnownBugSnapshotWithTheSocketsDirectoryReturnsUsedReplays(t *testing.T) {
	directory := t.TempDir()
	previous, usedPath := runUntilExit(t, directory), filepath.Join(directory, "run", "host.sock.replays")
	for index := range 2 {
		if err := errors.Join(previous.SaveReplays([]*ovgatev1.FinalReplays{{Epoch: 1}}), os.RemoveAll(filepath.Dir(usedPath))); err != nil {
			t.Fatal(err)
		}
		next := New(directory)
		next.UsedReplaysPath = usedPath
		if vms, err := next.TakeReplays(); len(vms) != 1 {
			t.Errorf("agent %d takes the records of %d VMs with error %v, expected 1; if the bug is fixed, update the known issues", index, len(vms), err)
		}
	}
}
