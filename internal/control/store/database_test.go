package store

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// A full disk takes the same path in etcd as a missing directory.
func TestUnwritableDatabaseIsAnError(t *testing.T) {
	err := createDatabase(filepath.Join(t.TempDir(), "missing", "db"), newEtcdLogger(slog.Default()), 1, nil)
	if err == nil || !strings.Contains(err.Error(), "no such file or directory") {
		t.Errorf("got error %v, expected the cause", err)
	}
}

// The size limit applies to a whole process, so a child writes the database.
func TestFailedCommitOfTheRecordsIsAnError(t *testing.T) {
	const pathVariable, maxFileSize = "OVGATE_TEST_LIMITED_DATABASE", 20 << 20 // An empty database has 16 MiB.
	path := os.Getenv(pathVariable)
	if path == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), pathVariable+"="+filepath.Join(t.TempDir(), "db"))
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("the child process ended with %v:\n%s", err, output)
		}
		return
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxFileSize, Max: maxFileSize}); err != nil {
		t.Fatal(err)
	}
	err := createDatabase(path, newEtcdLogger(slog.Default()), 1, []backupRecord{{Key: []byte("key"), Value: make([]byte, maxFileSize)}})
	if err == nil || !strings.Contains(err.Error(), "file too large") {
		t.Errorf("got error %v, expected the cause", err)
	}
}

// A directory can be opened, and each read of it fails.
func TestFailedReadOfTheHeaderIsReported(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "entry"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := inspectDatabase(directory, nil); !errors.Is(err, syscall.EISDIR) {
		t.Errorf("inspectDatabase returned %v, expected EISDIR", err)
	}
}
