package process

import (
	"errors"
	"os"
	"strconv"
	"syscall"
	"testing"
)

func TestPIDThatAThreadHasReusedNamesNoProcess(t *testing.T) {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil || len(threads) < 2 {
		t.Fatalf("the process has %d threads with error %v, expected at least 2", len(threads), err)
	}
	for _, thread := range threads {
		if id, _ := strconv.Atoi(thread.Name()); id != os.Getpid() {
			if _, err := Open(id); !errors.Is(err, syscall.ESRCH) {
				t.Errorf("Open of thread %d returned %v, expected ESRCH", id, err)
			}
		}
	}
}
