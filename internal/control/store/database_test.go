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

// Like a failed read of its header, a lock makes bbolt fail without the error of a system call.
func TestFailureOfTheMappedReadIsNoDamage(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "db")
	if err := createDatabase(path, newEtcdLogger(slog.Default()), 1, []backupRecord{{Key: []byte("key"), Value: []byte("value")}}); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		t.Fatal(err)
	}
	summary := databaseSummary{keepsWrites: true}
	if err := summary.readFile(path, nil); err != nil || len(summary.writes) != 1 {
		t.Errorf("readFile returned %v and the writes %v, expected the one record", err, summary.writes)
	}
}

// etcd's reader of the write-ahead log panics with the error of fstat.
func TestPanicKeepsTheErrorOfASystemCall(t *testing.T) {
	err := func() (err error) {
		defer convertPanic(&err, "malformed file")
		panic(&os.PathError{Op: "stat", Path: "0.wal", Err: syscall.EIO})
	}()
	if !isFailedRead(err) {
		t.Errorf("%v counts as damage, expected a failed read", err)
	}
}
