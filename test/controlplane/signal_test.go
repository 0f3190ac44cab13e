package controlplane

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/internal/control/store/storetest"
	"github.com/ovgate/ovgate/test/harness"
)

func TestSIGHUPEndsNoDaemon(t *testing.T) {
	t.Parallel()
	directory, daemon, metricsAddress := t.TempDir(), harness.GetBinary(t, "ovgated"), storetest.ReserveAddress(t)
	requireSuccess(t, exec.Command(daemon, "init", "--dir", directory).Run())
	control := exec.Command(daemon, "control", "--credentials", filepath.Join(directory, "nodes", "control-0"), "--data-dir", filepath.Join(directory, "data"),
		"--listen=127.0.0.1:0", "--cluster-listen=127.0.0.1:0", "--metrics-listen", metricsAddress, "--members=control-0="+storetest.ReserveAddress(t))
	requireSuccess(t, control.Start())
	defer func() { _ = control.Process.Kill() }()
	waitForReadiness(t, "http://"+metricsAddress+"/readyz", "ok\n")
	requireSuccess(t, control.Process.Signal(syscall.SIGHUP))
	waitForReadiness(t, "http://"+metricsAddress+"/readyz", "ok\n")
	requireSuccess(t, control.Process.Signal(syscall.SIGTERM))
	requireSuccess(t, control.Wait())
}
