package realclients

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestFirstBlockOfTheREADME(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, harness.SSHDaemon)
	page, err := os.ReadFile(filepath.Join(harness.GetRepositoryRoot(t), "README.md"))
	// The harness's binaries replace the block's first line.
	block := regexp.MustCompile("(?s)```sh\nmake build[^\n]*\n(.*?)```").FindSubmatch(page)
	if err != nil || block == nil {
		t.Fatalf("read the README's first block: %v", err)
	}
	command := exec.Command("bash", "-eo", "pipefail", "-c", "trap 'ovgate-sim down' ERR\n"+string(block[1]))
	command.Env = append(os.Environ(), "OVGATE_TOKEN=", "TMPDIR="+t.TempDir(), "LC_ALL=C", "TZ=UTC", "PATH="+filepath.Dir(harness.GetBinary(t, "ovgate"))+":"+os.Getenv("PATH"))
	output, err := harness.Run(command)
	dates := regexp.MustCompile(`(?m)^\w{3} \w{3} .*\d\d:\d\d:\d\d`).FindAllString(output, -1)
	if _, migrations, _ := strings.Cut(output, "RESUMED_AT"); err != nil || len(dates) != 6 || !strings.Contains(migrations, "host-") {
		t.Errorf("the block printed %q with error %v, expected 6 dates and a migration", output, err)
	}
}
