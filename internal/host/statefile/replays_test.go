package statefile

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// runUntilExit writes the state file as an agent does at its exit.
func runUntilExit(t *testing.T, directory string) *File {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	file := New(directory)
	file.Run(ctx, Source{
		ListConnections: func() []*ovgatev1.VMConnections { return nil },
		EncodeGateways:  func() *ovgatev1.GatewayDocuments { return nil },
	}, func(err error) { t.Error(err) })
	return file
}

func TestSavedReplaysAreOnlyForTheNextAgent(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(directory string) (next string, err error)
		expectedCount int
	}{
		"next_agent": {func(directory string) (string, error) { return directory, nil }, 1},
		"second_agent": {func(directory string) (string, error) {
			_, err := New(directory).TakeReplays()
			return directory, err
		}, 0},
		"agent_without_replays_between": {func(directory string) (string, error) {
			runUntilExit(t, directory)
			return directory, nil
		}, 0},
		"copied_directory": {func(directory string) (string, error) {
			next := filepath.Join(t.TempDir(), "copy")
			return next, os.CopyFS(next, os.DirFS(directory))
		}, 0},
	} {
		directory := t.TempDir()
		if err := runUntilExit(t, directory).SaveReplays([]*ovgatev1.FinalReplays{{Epoch: 1}}); err != nil {
			t.Fatal(err)
		}
		next, err := test.change(directory)
		if err != nil {
			t.Fatal(err)
		}
		if vms, err := New(next).TakeReplays(); len(vms) != test.expectedCount {
			t.Errorf("%s: the agent takes the records of %d VMs, expected %d: %v", name, len(vms), test.expectedCount, err)
		}
	}
}

// Writing the file again leaves the state file's inode and ctime, as the rollback to a file system snapshot does.
func TestSavedReplaysOfASnapshotAreRefused(t *testing.T) {
	directory, usedPath := t.TempDir(), filepath.Join(t.TempDir(), "run", "host.sock.replays")
	previous := runUntilExit(t, directory)
	for index, expectedCount := range []int{1, 0} {
		if err := previous.SaveReplays([]*ovgatev1.FinalReplays{{Epoch: 1}}); err != nil {
			t.Fatal(err)
		}
		next := New(directory)
		next.UsedReplaysPath = usedPath
		if vms, err := next.TakeReplays(); len(vms) != expectedCount {
			t.Errorf("agent %d takes the records of %d VMs, expected %d: %v", index, len(vms), expectedCount, err)
		}
	}
}
