package linuxvm

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// namespaceDirectory holds the named network namespaces of this machine, as bind mounts.
const namespaceDirectory = "/run/netns"

// mountNamespaceDirectory makes namespaceDirectory a shared mount point.
//
// `ip netns add` does the same if it finds a plain directory. Its recursive bind mount would copy
// the mounts of the existing VMs and hide the originals, which then can neither be unmounted nor unlinked.
func mountNamespaceDirectory() error {
	if err := os.MkdirAll(namespaceDirectory, 0o755); err != nil {
		return err
	}
	directory, err := os.Open(namespaceDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	// iproute2 takes this lock too, so that only one process mounts the directory.
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", namespaceDirectory, err)
	}
	err = shareNamespaceDirectory()
	if !errors.Is(err, unix.EINVAL) {
		return err
	}
	if err := unix.Mount(namespaceDirectory, namespaceDirectory, "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
		return fmt.Errorf("bind %s to itself: %w", namespaceDirectory, err)
	}
	return shareNamespaceDirectory()
}

// shareNamespaceDirectory fails with EINVAL if the directory is not a mount point.
func shareNamespaceDirectory() error {
	if err := unix.Mount("", namespaceDirectory, "", unix.MS_SHARED|unix.MS_REC, ""); err != nil {
		return fmt.Errorf("make the mount %s shared: %w", namespaceDirectory, err)
	}
	return nil
}
