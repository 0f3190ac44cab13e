package inplace

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

func TestSessionsFailOverIfTheNewProcessIsKilledAmidTheTransfers(t *testing.T) {
	const sessionCount = 200
	s := startSite(t, 1)
	dialer, all := s.NewClient(client.Options{Failover: true}), newTraffic(t)
	var sessions []net.Conn
	for index := range sessionCount {
		conn, err := dialer.Dial(t.Context(), client.Target{Name: "server", Port: harness.EchoPort})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Abort() })
		harness.RequireEcho(t, conn)
		sessions = append(sessions, conn)
		all.repeat(fmt.Sprint("session ", index), 20*time.Millisecond, func() error { return harness.CheckEcho(conn, waitTimeout) })
	}
	next := s.startSuccessor()
	waitForLog(t, next.logPath, "event=session_adopt")
	signalProcess(t, next.Pid, syscall.SIGKILL)
	waitForExit(t, next.Pid)
	all.stop()
	requireEchoes(t, sessions)
}
