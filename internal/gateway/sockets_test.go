package gateway

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// docs/known-issues.md has this bug, so the socket is expected to exceed its session's memory.
func TestKnownBugClientFillsItsSocketBeyondItsCredit(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config := net.ListenConfig{Control: configureClientListener}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp4", "127.0.0.1:0")
	requireSuccess(err)
	defer listener.Close()
	client, err := net.Dial("tcp4", listener.Addr().String())
	requireSuccess(err)
	defer client.Close()
	go func() {
		for data, err := make([]byte, 1<<20), error(nil); err == nil; {
			_, err = client.Write(data)
		}
	}()
	accepted, err := listener.(*net.TCPListener).AcceptTCP()
	requireSuccess(err)
	defer accepted.Close()
	raw, err := accepted.SyscallConn()
	requireSuccess(err)
	// An upload makes the kernel enlarge the buffer, which then fills while nothing is read.
	for unreadSize, deadline := 0, time.Now().Add(time.Minute); unreadSize <= sessionMemory; {
		if time.Now().After(deadline) {
			t.Fatalf("the socket holds %d bytes, expected over %d; if the bug is fixed, update the known issues", unreadSize, sessionMemory)
		}
		_, err = io.CopyN(io.Discard, accepted, 16<<20)
		requireSuccess(err)
		time.Sleep(100 * time.Millisecond)
		requireSuccess(raw.Control(func(descriptor uintptr) { unreadSize, err = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) }))
		requireSuccess(err)
	}
}
