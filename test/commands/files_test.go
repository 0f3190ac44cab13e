package commands_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/harness"
)

func TestUnsuitableFilesAreRefusedAndKept(t *testing.T) {
	cluster := startCluster(t)
	pipe := filepath.Join(t.TempDir(), "pipe")
	check(t, unix.Mkfifo(pipe, 0o600))
	_, err := harness.Run(cluster.NewOvgateCommand("backup", pipe))
	expectFailure(t, err, "not a regular file")
	info, err := os.Stat(pipe)
	check(t, err)
	if info.Mode().Type() != os.ModeNamedPipe {
		t.Errorf("the pipe has mode %v after the backup, expected it to be unchanged", info.Mode())
	}

	oversized := filepath.Join(t.TempDir(), "config")
	check(t, os.WriteFile(oversized, nil, 0o600))
	check(t, os.Truncate(oversized, 100<<20))
	_, err = harness.Run(cluster.NewOvgateCommand("config-ssh", "--ssh-config", oversized))
	expectFailure(t, err, "exceeds the limit")
}
