// Package atomicfile replaces files so that a reader or a crash sees the old or the new content.
// Every change survives a power failure once its function has returned without an error.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// Write replaces the file at path with what produce writes, and leaves it unchanged on an error.
// It keeps the file's owner outside shared directories, follows a symbolic link, and creates missing directories with mode 0700.
func Write(path string, mode fs.FileMode, produce func(io.Writer) error) error {
	// The rename would replace a device or a pipe, whose reader would get nothing.
	previous, err := os.Stat(path)
	if err == nil && !previous.Mode().IsRegular() {
		return fmt.Errorf("write %s: it exists and is not a regular file", path)
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	} else if target, err := os.Readlink(path); err == nil {
		return fmt.Errorf("write %s: it is a symbolic link to %s, which does not exist", path, target)
	}
	if err := CreateDirectory(filepath.Dir(path)); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	err = errors.Join(produce(file), copyOwner(file, previous), file.Chmod(mode), file.Sync(), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.Remove(file.Name())))
	}
	return SyncDirectory(filepath.Dir(path))
}

// WriteBytes is Write for content that is in memory.
func WriteBytes(path string, data []byte, mode fs.FileMode) error {
	return Write(path, mode, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// CreateDirectory creates the directory at path and its missing parents with mode 0700.
func CreateDirectory(path string) error { return CreateDirectoryWithMode(path, 0o700) }

// CreateDirectoryWithMode creates the directory at path and its missing parents with mode, whatever the umask.
func CreateDirectoryWithMode(path string, mode os.FileMode) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if info, err := os.Stat(path); parent == path || (err == nil && info.IsDir()) {
		return err
	}
	if err := CreateDirectoryWithMode(parent, mode); err != nil {
		return err
	}
	// Unlike Mkdir, MkdirAll accepts a directory that a concurrent caller has created.
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	if err := os.Chmod(path, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// Rename renames a file or directory whose content is already synced. Both paths must have the same parent.
func Rename(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(newPath))
}

// Remove deletes the file at path. It returns the errors of os.Remove.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	// Windows cannot flush a directory that os.Open has opened.
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("sync directory: %w", err)
	}
	return errors.Join(directory.Sync(), directory.Close())
}
