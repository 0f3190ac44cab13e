package controlplane

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/internal/control/store/storetest"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

var (
	// syncPattern and entryPattern match the lines of strace. The last path of a call is the new directory entry.
	syncPattern  = regexp.MustCompile(`fsync\(\d+<([^>]+)>`)
	entryPattern = regexp.MustCompile(`(?:mkdirat|renameat2?)\(.*"([^"]+)"|openat\(.*"([^"]+)", \S*O_CREAT`)
)

func TestConfirmedFilesAreSynced(t *testing.T) {
	strace := testenv.RequireProgram(t, "strace")
	test := startWebTest(t)
	directory := t.TempDir()
	tracePath, cluster := filepath.Join(directory, "trace"), filepath.Join(directory, "new", "cluster")
	for _, arguments := range [][]string{
		{"ovgated", "init", "--dir", cluster, "--hosts=host-0"},
		{"ovgated", "ca", "add", "--dir", cluster},
		{"ovgated", "ca", "activate", "--dir", cluster},
		{"ovgate", "backup", filepath.Join(directory, "backups", "ovgate.backup")},
	} {
		options := []string{"-f", "-y", "-o", tracePath, "-e", "trace=fsync,mkdirat,openat,/^renameat", harness.GetBinary(t, arguments[0])}
		_, err := harness.Run(test.NewCommand(strace, append(options, arguments[1:]...)...))
		requireSuccess(t, err)
		trace, err := os.ReadFile(tracePath)
		requireSuccess(t, err)
		isSynced := map[string]bool{}
		for line := range strings.Lines(string(trace)) {
			if match := syncPattern.FindStringSubmatch(line); match != nil {
				isSynced[match[1]] = true
			} else if match := entryPattern.FindStringSubmatch(line); match != nil {
				isSynced[filepath.Dir(match[1]+match[2])] = false
				if createdFile := match[2]; createdFile != "" {
					isSynced[createdFile] = false
				}
			}
		}
		if len(isSynced) == 0 {
			t.Errorf("the trace of %s has no write", arguments)
		}
		for path := range isSynced {
			if !isSynced[path] {
				t.Errorf("%s changed %s and did not sync it afterwards", arguments, path)
			}
		}
	}
}

func TestFirstStartWithReadOnlyCredentialsNeedsTheOperator(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	directory := t.TempDir()
	daemon, credentials := harness.GetBinary(t, "ovgated"), filepath.Join(directory, "nodes", "control-0")
	requireSuccess(t, exec.Command(daemon, "init", "--dir", directory).Run())
	metricsAddress := storetest.ReserveAddress(t)
	flags := []string{
		"--credentials", credentials, "--data-dir", filepath.Join(directory, "data"), "--listen=127.0.0.1:0", "--cluster-listen=127.0.0.1:0",
		"--metrics-listen", metricsAddress, "--members=control-0=" + storetest.ReserveAddress(t),
	}
	runUntil := func(readiness string) {
		// The mount ends with the process's own namespace.
		control := exec.Command("unshare", slices.Concat([]string{"--mount", "sh", "-c", `mount --bind -o ro "$0" "$0" && exec "$@"`, credentials, daemon, "control"}, flags)...)
		requireSuccess(t, control.Start())
		defer func() { _, _ = control.Process.Kill(), control.Wait() }()
		waitForReadiness(t, "http://"+metricsAddress+"/readyz", readiness)
	}
	runUntil(`for a new cluster, run "ovgated create-store"`)
	requireSuccess(t, exec.Command(daemon, append([]string{"create-store"}, flags...)...).Run())
	runUntil("ok\n")
}
