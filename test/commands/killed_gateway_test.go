package commands_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/harness"
)

// waitForRecord waits until the file at path has the record of an accepted session.
func waitForRecord(t *testing.T, path string) {
	t.Helper()
	harness.WaitUntil(t, ioTimeout, func() error {
		if content, err := os.ReadFile(path); !strings.Contains(string(content), "result=accepted") {
			return errors.Join(err, fmt.Errorf("%s has no record of an accepted session", path))
		}
		return nil
	})
}

func TestAuditRecordsBehindABlockedLogOutlastAKill(t *testing.T) {
	t.Parallel()
	t.Run("with a runtime directory", func(t *testing.T) { testKillBehindBlockedLog(t, t.TempDir()) })
	t.Run("without one", func(t *testing.T) { testKillBehindBlockedLog(t, "") })
}

func testKillBehindBlockedLog(t *testing.T, runtimeDirectory string) {
	cluster := startCluster(t)
	cluster.RunSim("node", "kill", "gateways")
	flags := cluster.ListNodeFlags("gateway-0")
	startGateway := func(log *os.File) *exec.Cmd {
		command := cluster.NewCommand(harness.GetBinary(t, "ovgated"), append([]string{"gateway"}, flags...)...)
		command.Stderr, command.Env = log, append(command.Env, "RUNTIME_DIRECTORY="+runtimeDirectory)
		check(t, errors.Join(command.Start(), log.Close()))
		t.Cleanup(func() { _ = command.Wait() })
		return command
	}
	reader, writer, err := os.Pipe()
	check(t, err)
	defer reader.Close()
	pipeSize, sizeErr := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	_, err = writer.Write(make([]byte, pipeSize))
	check(t, errors.Join(sizeErr, err))
	killed := startGateway(writer)
	harness.RequireEcho(t, dialLocal(t, cluster.StartForward("web", 7)))
	check(t, killed.Process.Kill())
	_ = killed.Wait() // It reports the signal.
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	check(t, err)
	startGateway(log)
	waitForRecord(t, log.Name())
}
