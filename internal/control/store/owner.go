package store

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// inheritOwner gives the tree at path to the owner of its parent, if root has created it for the daemon's user.
func inheritOwner(path string) error {
	path = filepath.Clean(path)
	// That user can replace any of the files with a link, which a Root does not follow out of the parent.
	parent, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	info, err := parent.Stat(".")
	if err != nil {
		return err
	}
	owner, _ := info.Sys().(*syscall.Stat_t)
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	return fs.WalkDir(parent.FS(), filepath.Base(path), func(name string, _ fs.DirEntry, err error) error {
		if err == nil {
			err = parent.Lchown(name, int(owner.Uid), int(owner.Gid))
		}
		if err != nil {
			return fmt.Errorf("give %s to user %d: %w", path, owner.Uid, err)
		}
		return nil
	})
}
