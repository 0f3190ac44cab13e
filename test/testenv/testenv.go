// Package testenv skips tests whose prerequisites are missing. Under CI=true it fails them instead.
package testenv

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// RequireRoot ends the test unless it runs as root.
func RequireRoot(t testing.TB) {
	t.Helper()
	if os.Geteuid() != 0 {
		skipOrFail(t, "the test needs root")
	}
}

// RequireProgram returns the path of the named program, or ends the test.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		skipOrFail(t, "the test needs the program "+name)
	}
	return path
}

// RequireFile returns the last path that matches pattern, or ends the test.
func RequireFile(t testing.TB, pattern string) string {
	t.Helper()
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		skipOrFail(t, "the test needs the file "+pattern)
	}
	return paths[len(paths)-1]
}

func skipOrFail(t testing.TB, reason string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal(reason)
	}
	t.Skip(reason)
}
