//go:build unix

package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// copyOwner gives file the owner of previous, which may be nil, unless others may write to the directory.
// There, anyone could have created previous to receive a secret.
func copyOwner(file *os.File, previous fs.FileInfo) error {
	if previous == nil {
		return nil
	}
	status := previous.Sys().(*syscall.Stat_t)
	directory, err := os.Stat(filepath.Dir(file.Name()))
	if err != nil || directory.Sys().(*syscall.Stat_t).Uid != status.Uid && directory.Mode()&0o022 != 0 {
		return err
	}
	// EINVAL is for an owner that this user namespace does not map.
	if err := file.Chown(int(status.Uid), int(status.Gid)); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}
