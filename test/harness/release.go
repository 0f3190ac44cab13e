package harness

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// releasedCommit is the last release, from which a fleet must be able to upgrade.
const releasedCommit = "fc94469"

// BuildRelease builds the programs of the last release from the repository's history, and returns
// their directory. It skips the test in a checkout without that history.
func BuildRelease(t testing.TB) string {
	t.Helper()
	root := GetRepositoryRoot(t)
	if _, err := Run(exec.Command("git", "-C", root, "cat-file", "-e", releasedCommit+"^{commit}")); err != nil {
		t.Skipf("needs commit %s in the Git history: %v", releasedCommit, err)
	}
	// The directory is constant, so that the build cache serves every later run.
	directory := filepath.Join(root, ".tools", "release-"+releasedCommit)
	const script = `mkdir -p "$1" && cd "$1" && exec 9< . && flock 9
		git -C "$2" archive "$3" go.mod go.sum api client cmd internal | tar -x
		GOFLAGS= go build -buildvcs=false -o bin/ ./cmd/...`
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script, "sh", directory, root, releasedCommit).CombinedOutput(); err != nil {
		t.Fatalf("build commit %s: %v\n%s", releasedCommit, err, output)
	}
	return filepath.Join(directory, "bin")
}
