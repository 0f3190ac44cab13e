//go:build unix

package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// copyOwner gives file the owner of previous, which may be nil. Only a privileged process can, and
// only its files could lock that owner out of a directory of their own.
func copyOwner(file *os.File, previous fs.FileInfo) error {
	if previous == nil {
		return nil
	}
	status := previous.Sys().(*syscall.Stat_t)
	// EINVAL is for an owner that this user namespace does not map.
	if err := file.Chown(int(status.Uid), int(status.Gid)); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}
