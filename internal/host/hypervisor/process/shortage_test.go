package process

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

// The test is not parallel, because the limit applies to the whole process.
func TestShortageOfDescriptorsIsNoExit(t *testing.T) {
	var original syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original); err != nil {
		t.Fatal(err)
	}
	// The first call also creates the runtime's poller, which needs descriptors.
	for limit := original.Cur; ; limit = (limit + 1) % (original.Cur + 1) {
		setErr := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: original.Max})
		self, err := Open(os.Getpid())
		if setErr = errors.Join(setErr, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)); setErr != nil {
			t.Fatal(setErr)
		}
		if errors.Is(err, syscall.ESRCH) {
			t.Fatalf("with a limit of %d descriptors: %v", limit, err)
		}
		if err == nil && (self.Close() != nil || limit < original.Cur) {
			return
		}
	}
}
