package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/test/testenv"
)

func TestWriteKeepsTheOwnerOutsideSharedDirectories(t *testing.T) {
	testenv.RequireRoot(t)
	for mode, expectedOwner := range map[os.FileMode]uint32{0o755: 1234, 0o777: 0} {
		directory := t.TempDir()
		path := filepath.Join(directory, "config")
		var status syscall.Stat_t
		if err := errors.Join(os.Chmod(directory, mode), os.WriteFile(path, nil, 0o600), os.Chown(path, 1234, 5678),
			WriteBytes(path, []byte("new"), 0o600), syscall.Stat(path, &status)); err != nil {
			t.Fatal(err)
		}
		if status.Uid != expectedOwner || status.Size != 3 {
			t.Errorf("the file has owner %d and %d bytes, expected %d and 3", status.Uid, status.Size, expectedOwner)
		}
	}
}

func TestWriteKeepsADanglingLink(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config")
	if err := os.Symlink("unmounted/config", path); err != nil {
		t.Fatal(err)
	}
	writeErr := WriteBytes(path, []byte("new"), 0o600)
	if _, err := os.Readlink(path); err != nil || writeErr == nil {
		t.Errorf("WriteBytes returned %v and Readlink %v, expected a refusal that keeps the link", writeErr, err)
	}
}
