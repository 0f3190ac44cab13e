package store

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
)

// A full disk takes the same path in etcd as a missing directory.
func TestUnwritableDatabaseIsAnError(t *testing.T) {
	err := createDatabase(filepath.Join(t.TempDir(), "missing", "db"), newEtcdLogger(slog.Default()), 1, nil)
	if err == nil || !strings.Contains(err.Error(), "no such file or directory") {
		t.Errorf("got error %v, expected the cause", err)
	}
}
