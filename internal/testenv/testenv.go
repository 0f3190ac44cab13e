// Package testenv skips tests whose prerequisites are missing. Under CI=true it fails them instead.
package testenv

import (
	"os"
	"os/exec"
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

func skipOrFail(t testing.TB, reason string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal(reason)
	}
	t.Skip(reason)
}
