package daemon

import (
	"os"
	"path/filepath"
	"testing"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

func TestKnownBugNodeWithoutASpoolLosesItsRecordsAtAKill(t *testing.T) {
	runDaemon(t)
	t.Setenv("LOGGING_TEST_CREDENTIALS", t.TempDir())
	runtimeDirectory := filepath.Join(t.TempDir(), "runtime")
	_, _ = runChild(t, "blocked", runtimeDirectory, nil) // The error is the signal.
	if err := os.Mkdir(runtimeDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	if output, _ := runChild(t, "last", runtimeDirectory, nil); output != "last\n" {
		t.Errorf("the next process logged %q, expected only its own record; if the bug is fixed, update the known issues", output)
	}
}
