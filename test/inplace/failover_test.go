package inplace

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

// The readers are slow, so the guest probes their closed windows.
func TestSlowReadersFailOverAfterAnUpgrade(t *testing.T) {
	s := startSite(t, 2)
	operator := s.NewClient(client.Options{Failover: true})
	var sessions []*client.Conn
	harness.WaitUntil(t, waitTimeout, func() error {
		conn, err := operator.Dial(t.Context(), client.Target{Name: "server", Port: harness.EchoPort})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Abort() })
		if conn.Info().Gateway == gatewayName {
			sessions = append(sessions, conn)
		}
		if len(sessions) < 2 {
			return fmt.Errorf("%s has %d sessions, expected 2", gatewayName, len(sessions))
		}
		return nil
	})
	all := newTraffic(t)
	for index, conn := range sessions {
		all.addStream(fmt.Sprint("slow reader ", index), conn, 50*time.Millisecond)
	}
	next := s.replaceGateway()
	waitForExit(t, s.node.PID)
	time.Sleep(time.Second) // By then the windows have usually closed. Otherwise the test shows less.
	signalProcess(t, next.Pid, syscall.SIGKILL)
	all.stop()
}
