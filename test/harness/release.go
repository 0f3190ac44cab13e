package harness

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// releasedCommit is the last release, from which a fleet must be able to upgrade.
const releasedCommit = "19bcf43"

// GetReleasedCommit returns the commit of the last release. It skips the test in a checkout without that history.
func GetReleasedCommit(t testing.TB) string {
	t.Helper()
	if _, err := Run(exec.Command("git", "-C", GetRepositoryRoot(t), "cat-file", "-e", releasedCommit+"^{commit}")); err != nil {
		t.Skipf("needs commit %s in the Git history: %v", releasedCommit, err)
	}
	return releasedCommit
}

// BuildRelease builds the programs of the last release from the repository's history, and returns their directory.
func BuildRelease(t testing.TB) string {
	t.Helper()
	root := GetRepositoryRoot(t)
	// The directory is constant, so that the build cache serves every later run.
	// The first build would take every core from the tests that check deadlines.
	directory := filepath.Join(root, ".tools", "release-"+GetReleasedCommit(t))
	const script = `mkdir -p "$1" && cd "$1" && exec 9< . && flock 9
		git -C "$2" archive "$3" go.mod go.sum api client cmd internal | tar -x
		GOFLAGS= nice -n 19 go build -buildvcs=false -o bin/ ./cmd/...`
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script, "sh", directory, root, releasedCommit).CombinedOutput(); err != nil {
		t.Fatalf("build commit %s: %v\n%s", releasedCommit, err, output)
	}
	return filepath.Join(directory, "bin")
}
