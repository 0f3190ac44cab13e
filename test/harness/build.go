package harness

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// GetBinary returns the path of ovgate, ovgated or ovgate-sim. The first call builds all three,
// unless OVGATE_TEST_BIN names a directory that holds them. With GOFLAGS=-race, the daemons run
// under the race detector too.
func GetBinary(t testing.TB, name string) string {
	t.Helper()
	directory, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(directory, name)
}

// GetRepositoryRoot returns the directory with go.mod.
func GetRepositoryRoot(t testing.TB) string {
	t.Helper()
	root, err := findRootOnce()
	if err != nil {
		t.Fatal(err)
	}
	return root
}

var findRootOnce = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find go.mod: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(output))), nil
})

// buildOnce shares its output directory with the other test packages. There, go build finds the
// binaries up to date and does not link them again.
var buildOnce = sync.OnceValues(func() (string, error) {
	if directory := os.Getenv("OVGATE_TEST_BIN"); directory != "" {
		return filepath.Abs(directory)
	}
	root, err := findRootOnce()
	if err != nil {
		return "", err
	}
	if err := recordSourceFiles(root); err != nil {
		return "", err
	}
	directory := filepath.Join(root, ".tools", fmt.Sprintf("test-bin-%.4x", sha256.Sum256([]byte(os.Getenv("GOFLAGS")))))
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", directory, err)
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-o", directory+"/", "./cmd/...")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the binaries: %w\n%s", err, output)
	}
	return directory, nil
})

// recordSourceFiles opens the source directories. A test does not import the programs that it
// runs, so go test would otherwise reuse a cached result after they have changed.
func recordSourceFiles(root string) error {
	for _, name := range []string{"go.mod", "api", "client", "cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(root, name), func(_ string, _ fs.DirEntry, err error) error { return err })
		if err != nil {
			return err
		}
	}
	return nil
}
