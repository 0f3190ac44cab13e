package inplace

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

// The client knows only the old process's retirement, so it cannot tell the crash of the new one from a drain's deadline.
func TestKnownBugOfflineClientReportsASuccessorsCrashAsADrain(t *testing.T) {
	s := startSite(t, 1)
	var (
		first     atomic.Pointer[severedConn]
		isOffline atomic.Bool
	)
	gatewayEndpoint := s.GetNodeFlag(gatewayName, "listen")
	operator := s.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if isOffline.Load() {
			return nil, syscall.ENETUNREACH
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if wrapped := (&severedConn{Conn: conn}); err == nil && address == gatewayEndpoint && first.CompareAndSwap(nil, wrapped) {
			t.Cleanup(func() { conn.Close() })
			return wrapped, nil
		}
		return conn, err
	}})
	session, err := operator.Dial(t.Context(), client.Target{Name: "server", Port: harness.EchoPort})
	if err != nil {
		t.Fatal(err)
	}
	defer session.Abort()
	harness.RequireEcho(t, session)
	isOffline.Store(true)
	first.Load().sever()
	next := s.replaceGateway()
	waitForExit(t, s.node.PID)
	signalProcess(t, next.Pid, syscall.SIGKILL)
	<-next.exited
	isOffline.Store(false)
	select {
	case <-session.Done():
	case <-time.After(waitTimeout):
	}
	if err := session.Err(); client.GetCode(err) != client.CodeConnectionReset {
		t.Errorf("the session ended with %v, expected connection_reset; if it is gateway_lost, update the known issues", err)
	}
}
