package tcp_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
)

// No agent is between the two ends, and every packet of the guest from the request until its abort is lost.
func TestRequestIsReadOnceAfterAnUnseenAbort(t *testing.T) {
	t.Parallel()
	const request = "one request"
	// Linux 6.1 takes the request after an echo for the end of a handshake too.
	for name, prefix := range map[string]string{"first request": "", "request after an echo": "twenty echoed bytes."} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDriver(t, newLinuxPeerFactory("tcp_syncookies=2"), guestEndpoint.Port())
			var readCount atomic.Int32
			go func() {
				for expected := prefix; ; expected = "" {
					conn, err := d.peer.listener.Accept()
					if err != nil {
						return
					}
					_, _ = io.CopyN(conn, conn, int64(len(expected)))
					_, err = io.ReadFull(conn, make([]byte, len(request)))
					if errors.Join(err, conn.(*net.TCPConn).SetLinger(0), conn.Close()) == nil {
						readCount.Add(1)
					}
				}
			}()
			d.runUntil(func() bool { return d.isConnected })
			d.conn.Write([]byte(prefix))
			d.runUntil(func() bool { return len(d.received) == len(prefix) })
			isCut := false
			d.filter = func(direction int, data []byte) bool {
				wasCut := isCut
				isCut = isCut || direction == toGuest && bytes.HasSuffix(data, []byte(request[len(request)-3:]))
				return !wasCut
			}
			d.conn.Write([]byte(request))
			d.runUntil(func() bool { return readCount.Load() == 1 })
			end := d.now + 100*time.Millisecond
			d.runUntil(func() bool { return d.now > end })
			d.filter = nil
			d.runUntil(func() bool { return d.isClosed })
			time.Sleep(100 * time.Millisecond)
			if count := readCount.Load(); count != 1 || !errors.Is(d.closeErr, tcp.ErrReset) {
				t.Errorf("the guest read the request %d times and the error is %v, expected 1 and a reset", count, d.closeErr)
			}
		})
	}
}

// A listener with TCP_DEFER_ACCEPT creates its socket only for a segment with payload.
func TestRequestReachesAListenerThatDefersItsAccept(t *testing.T) {
	t.Parallel()
	d := startDriver(t, newLinuxPeerFactory(), guestEndpoint.Port())
	raw, err := d.peer.listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 30)
	})
	if err := errors.Join(controlErr, err); err != nil {
		t.Fatal(err)
	}
	if d.requireGreetingAndEcho(""); d.idleTime > 450*time.Millisecond {
		t.Errorf("the echo waited %s for timers, expected at most 450 ms", d.idleTime)
	}
}
