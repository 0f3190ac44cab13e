package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/internal/testenv"
)

func TestWriteKeepsTheOwner(t *testing.T) {
	testenv.RequireRoot(t)
	path := filepath.Join(t.TempDir(), "config")
	var status syscall.Stat_t
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chown(path, 1234, 5678), WriteBytes(path, []byte("new"), 0o600), syscall.Stat(path, &status)); err != nil {
		t.Fatal(err)
	}
	if status.Uid != 1234 || status.Gid != 5678 || status.Size != 3 {
		t.Errorf("the file has owner %d:%d and %d bytes, expected 1234:5678 and 3", status.Uid, status.Gid, status.Size)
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
