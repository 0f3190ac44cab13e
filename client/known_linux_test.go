package client

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// The test runs in a process of its own, whose descriptors it uses up.
func TestKnownBugProgramWithoutAFreeDescriptorCannotReattach(t *testing.T) {
	const childVariable = "CLIENT_TEST_WITHOUT_DESCRIPTORS"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "GORACE=atexit_sleep_ms=0")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("the test's process ended with %v:\n%s", err, output)
		}
		return
	}
	conn, _ := openSocketSession(t)
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 64, Max: 64}))
	var err error
	// A query's socket may be closed between the two steps.
	for range 10 {
		for file, openErr := os.Open(os.DevNull); openErr == nil; file, openErr = os.Open(os.DevNull) {
			defer file.Close()
		}
		if _, err = conn.connectHolder(t.Context(), conn.holder.Load(), nil); errors.Is(err, syscall.EMFILE) {
			return
		}
	}
	t.Errorf("the new connection returned %v, expected EMFILE; if the bug is fixed, update the known issues", err)
}
