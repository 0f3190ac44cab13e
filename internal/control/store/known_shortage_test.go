package store_test

import (
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

// etcd lists its log and snapshot directories every 30 s. The member runs in a child process, which the panic ends.
func TestKnownBugEtcdPanicsIfItsPurgeLacksADescriptor(t *testing.T) {
	const childVariable = "OVGATE_TEST_DESCRIPTOR_SHORTAGE"
	if os.Getenv(childVariable) != "" {
		newStoppedCluster(t, storetest.NewConfigs(t, 1)).startAndWait(0)
		requireSuccess(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{}))
		time.Sleep(2 * time.Minute)
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
	output, err := child.CombinedOutput()
	if !regexp.MustCompile(`panic: etcd: failed to purge .*too many open files`).Match(output) {
		t.Errorf("the member ended with %v, expected a panic in etcd's purge; if the bug is fixed, update docs/known-issues.md:\n%s", err, output)
	}
}
