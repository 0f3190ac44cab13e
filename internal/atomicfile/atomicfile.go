// Package atomicfile replaces files so that a reader or a crash sees the old or the new content.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Write replaces the file at path with what produce writes, and leaves it unchanged on an error.
// It follows a symbolic link, and creates missing directories with mode 0700.
func Write(path string, mode fs.FileMode, produce func(io.Writer) error) error {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	err = errors.Join(produce(file), file.Chmod(mode), file.Sync(), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.Remove(file.Name())))
	}
	return nil
}

// WriteBytes is Write for content that is in memory.
func WriteBytes(path string, data []byte, mode fs.FileMode) error {
	return Write(path, mode, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}
