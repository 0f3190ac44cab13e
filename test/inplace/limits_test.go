package inplace

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// A session that stayed with the old process would have no client port at which to reattach.
func TestSessionsMoveBeyondTheirTenantsShares(t *testing.T) {
	for _, flag := range []string{"--max-sessions=101", "--memory-mib=24"} {
		t.Run(flag, func(t *testing.T) {
			s := startSite(t, 1)
			idle := s.openEchoClients(s.publishPort("server", harness.EchoPort), 92)
			all := newTraffic(t)
			for index := range 8 {
				conn := s.OpenEchoSession("server", "")
				// An upload and a download at full speed enlarge the windows.
				data := makeBytes(2 << 20)
				go func() { _, _ = conn.Write(data) }() // The read notices a failure.
				_ = conn.SetDeadline(time.Now().Add(waitTimeout))
				if _, err := io.CopyN(io.Discard, conn, int64(len(data))); err != nil {
					t.Fatal(err)
				}
				all.addStream(fmt.Sprint("slow reader ", index), conn, 100*time.Millisecond)
			}
			s.replaceGateway(flag)
			waitForExit(t, s.node.PID)
			all.stop()
			requireEchoes(t, idle)
		})
	}
}

func TestFourthProcessIsRefusedWhileThreeRun(t *testing.T) {
	s := startSite(t, 1)
	s.RunSim("vm", "create", "paused")
	endpoint, pausedEndpoint := s.publishPort("server", harness.EchoPort), s.publishPort("paused", harness.EchoPort)
	idle := append(s.openEchoClients(endpoint, 5), s.OpenEchoSession("server", ""))
	s.pauseVM("paused", time.Hour)
	// Each session that is still connecting keeps its process.
	connecting := s.dialEndpoint(pausedEndpoint)
	s.replaceGateway()
	waitForLog(t, s.node.LogFile, "replaced by a new process")
	s.dialEndpoint(pausedEndpoint)
	third := s.replaceGateway()
	harness.WaitUntil(t, waitTimeout, func() error {
		// The replaced process may still take the request, and refuses it.
		if _, err := harness.Run(s.newGatewayCommand("--background")); err == nil {
			t.Fatal("a fourth process has started")
		} else if !strings.Contains(err.Error(), "none of the port ranges") {
			return err
		}
		return nil
	})
	requireEchoes(t, idle)

	if err := abortConnection(connecting); err != nil {
		t.Fatal(err)
	}
	waitForExit(t, s.node.PID)
	waitForFailureCount(t, third.logPath, 1)
	s.replaceGateway()
	requireEchoes(t, idle)
}
