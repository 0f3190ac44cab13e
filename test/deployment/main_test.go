// Package deployment tests the packages, and follows docs/deploy.md on machines made of namespaces.
package deployment

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	// releasedVersion is built from the last release, or from the commit that OVGATE_TEST_OLD_REVISION names.
	releasedVersion = "v0.0.1"
	// These two are built from the working tree.
	oldVersion, newVersion = "v0.1.0", "v0.2.0"
	// waitTimeout bounds every wait for a state, on a loaded machine.
	waitTimeout = 90 * time.Second
)

// distributionDirectory holds one output directory of `make dist` for each version.
var distributionDirectory string

var distributionBuilds = map[string]*sync.Once{releasedVersion: {}, oldVersion: {}, newVersion: {}}

var nfpmInstallation sync.Once

func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) == "systemctl" {
		if err := runSystemctl(os.Args[1:]); err != nil {
			fmt.Fprintln(os.Stderr, "systemctl:", err)
			os.Exit(1)
		}
		return
	}
	var err error
	if distributionDirectory, err = os.MkdirTemp("", "ovgate-dist-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(distributionDirectory)
	m.Run()
}

// runMakeDist builds version into output.
func runMakeDist(t *testing.T, version, output string, variables ...string) {
	t.Helper()
	testenv.RequireProgram(t, "make")
	// The harness's binaries are unused here, but its build makes go test notice a changed source file.
	harness.GetBinary(t, "ovgate")
	root := harness.GetRepositoryRoot(t)
	source := root
	if version == releasedVersion {
		revision := cmp.Or(os.Getenv("OVGATE_TEST_OLD_REVISION"), harness.GetReleasedCommit(t))
		source = t.TempDir()
		requireSuccess(t, exec.Command("bash", "-eo", "pipefail", "-c", `git -C "$0" archive "$1" | tar -x -C "$2"`, root, revision, source))
	}
	tools := filepath.Join(root, ".tools")
	// Parallel builds would each install nfpm, and one could replace the file while another runs it.
	nfpmInstallation.Do(func() { requireSuccess(t, newBuildCommand("make", "-C", root, "TOOLS="+tools, tools+"/nfpm")) })
	requireSuccess(t, newBuildCommand(append([]string{"make", "-C", source, "dist", "TOOLS=" + tools, "VERSION=" + version, "DIST=" + output}, variables...)...))
}

// newBuildCommand has the lowest priority, because a build would take every core from the tests that check deadlines.
func newBuildCommand(words ...string) *exec.Cmd {
	return exec.Command("nice", append([]string{"-n", "19"}, words...)...)
}

// getPackage returns the path of the Debian package with the given version.
func getPackage(t *testing.T, version string) string {
	t.Helper()
	output := filepath.Join(distributionDirectory, version)
	distributionBuilds[version].Do(func() { runMakeDist(t, version, output, "CLIENT_PLATFORMS=") })
	return findFile(t, output, "*.deb")
}

func findFile(t *testing.T, directory, pattern string) string {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(directory, pattern))
	if len(paths) != 1 {
		t.Fatalf("%s matches %q in %s, expected one file", pattern, paths, directory)
	}
	return paths[0]
}

func readFile(t *testing.T, elements ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(elements...))
	requireNoError(t, err)
	return string(content)
}

func requireSuccess(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	output, err := harness.Run(command)
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return output
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
