package linuxvm

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	// exitTimeout bounds the wait for killed processes to exit.
	exitTimeout      = 30 * time.Second
	exitPollInterval = 2 * time.Millisecond
)

// findCgroupMount returns the mount point of the cgroup2 hierarchy, which differs between systems.
var findCgroupMount = sync.OnceValues(func() (string, error) {
	mounts, err := os.ReadFile("/proc/self/mounts")
	if err != nil {
		return "", err
	}
	for line := range strings.Lines(string(mounts)) {
		if fields := strings.Fields(line); len(fields) > 2 && fields[2] == "cgroup2" {
			return fields[1], nil
		}
	}
	return "", fmt.Errorf("a linux VM needs a cgroup2 mount: %w", fs.ErrNotExist)
})

func findCgroup(id model.VMID) (string, error) {
	mount, err := findCgroupMount()
	return filepath.Join(mount, getResourceName(id)), err
}

// Freeze stops the VM's processes. It does not wait for a process that is inside a system call,
// which stops when it returns. The kernel's TCP keeps running, and its frames stay in the TAP queue.
func Freeze(id model.VMID) error { return writeFreezerState(id, "1") }

// Thaw continues the VM's processes.
func Thaw(id model.VMID) error { return writeFreezerState(id, "0") }

func writeFreezerState(id model.VMID, state string) error {
	cgroup, err := findCgroup(id)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(cgroup, "cgroup.freeze"), []byte(state), 0)
}

// removeCgroup kills the cgroup's processes, frozen ones too, and removes it once they have exited.
func removeCgroup(cgroup string) error {
	for deadline := time.Now().Add(exitTimeout); ; time.Sleep(exitPollInterval) {
		if err := os.WriteFile(filepath.Join(cgroup, "cgroup.kill"), []byte("1"), 0); err != nil {
			return err
		}
		if err := os.Remove(cgroup); !errors.Is(err, unix.EBUSY) || time.Now().After(deadline) {
			return err
		}
	}
}
