package client

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// The gateway's socket drops every packet of the client, whose kernel backs off as in an outage.
func TestInputDoesNotRecoverAConnectionWhoseUploadIsBackedOff(t *testing.T) {
	t.Parallel()
	cluster := newSocketCluster(t)
	results := cluster.startDial(t.Context(), cluster.newClient(Options{}))
	leg := cluster.acceptTicket()
	leg.sendMessage(frame.TypeOpened, &ovgatev1.Opened{SessionId: testSessionID, CanReattach: true})
	result := receive(t, results)
	check(t, result.err)
	conn := result.conn
	defer conn.Abort()
	check(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	// This frame acknowledges the gateway's bytes, so that its own kernel does not back off.
	conn.sendProbe()
	leg.waitForFrame(frame.TypeHeartbeat)
	controlSocket(admission.Unwrap(leg.Conn), func(descriptor uintptr) {
		dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
		check(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll}))
	})
	_, err := conn.Write([]byte("keystroke"))
	check(t, err)
	waitUntilWatched(t, conn.client, 1)
	c := conn.getConnection()
	for deadline := time.Now().Add(testTimeout); getRetransmissionTimeout(c.transport.Conn) < 4*time.Second; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the kernel has not backed off within %s", testTimeout)
		}
	}
	leg.send(encodeFrame(frame.TypeData, []byte("x")))
	_, err = conn.Read(make([]byte, 1))
	check(t, err)
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if !c.needsReplacement() {
		t.Error("the session keeps the connection, expected its replacement")
	}
}
