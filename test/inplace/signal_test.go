package inplace

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

func TestSignalBeforeTheFinishResetsNoNewClient(t *testing.T) {
	s := startSite(t, 1)
	endpoint := s.publishPort("server", harness.EchoPort)
	s.holdReplacement()
	all := newTraffic(t)
	all.addDialers(endpoint, 32)
	// The old process accepts too for the first 250 ms.
	for _, delay := range []time.Duration{0, 400 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond} {
		next := s.startSuccessor()
		waitForLog(t, next.logPath, "accepting in the place of the previous process")
		time.Sleep(delay)
		signalProcess(t, next.Pid, syscall.SIGTERM)
		waitForExit(t, next.Pid)
		waitForLog(t, filepath.Join(s.Directory, "logs", gatewayName+".log"), fmt.Sprint(`this process continues" pid=`, next.Pid))
	}
	all.stop()
}
