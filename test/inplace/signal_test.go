package inplace

import (
	"fmt"
	"math/rand/v2"
	"net"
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
	for index, delay := range []time.Duration{0, 400 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond} {
		next := s.startSuccessor()
		waitForLog(t, next.logPath, "accepting in the place of the previous process")
		time.Sleep(delay)
		signalProcess(t, next.Pid, syscall.SIGTERM)
		waitForExit(t, next.Pid)
		waitForFailureCount(t, filepath.Join(s.Directory, "logs", gatewayName+".log"), index+1)
	}
	all.stop()
}

// A session that is still connecting keeps the old process.
func TestSecondSignalToAUnitsMainProcessEndsItsPredecessor(t *testing.T) {
	s := startSite(t, 1)
	s.holdReplacement()
	notifications, err := net.ListenPacket("unixgram", fmt.Sprint("@notify-", rand.Uint64()))
	if err != nil {
		t.Fatal(err)
	}
	defer notifications.Close()
	s.environment = []string{"NOTIFY_SOCKET=" + notifications.LocalAddr().String()}
	next := s.replaceGateway()
	signalProcess(t, next.Pid, syscall.SIGTERM)
	waitForLog(t, next.logPath, "waiting for the exit of earlier processes")
	signalProcess(t, next.Pid, syscall.SIGTERM)
	waitForExit(t, next.Pid)
	waitForExit(t, s.node.PID)
	waitForLog(t, filepath.Join(s.Directory, "logs", gatewayName+".log"), "event=session_close")
}

func TestStopWaitsForTheProcessOfAFailedFirstUpgrade(t *testing.T) {
	s := startSite(t, 1)
	clients := s.openEchoClients(s.publishPort("server", harness.EchoPort), 1)
	connecting := s.holdReplacement()
	next, logPath := s.startSuccessor(), filepath.Join(s.Directory, "logs", gatewayName+".log")
	waitForLog(t, next.logPath, "event=session_adopt")
	signalProcess(t, next.Pid, syscall.SIGTERM)
	waitForFailureCount(t, logPath, 1)
	_ = connecting.SetLinger(0)
	connecting.Close()
	signalProcess(t, s.node.PID, syscall.SIGTERM)
	waitForLog(t, logPath, "waiting for the exit of earlier processes")
	requireEchoes(t, clients)
	clients[0].Close()
	waitForExit(t, s.node.PID)
}
