package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// fakeConnectDelay makes each dial take time, as the client's comparisons of its clock expect.
const fakeConnectDelay = 100 * time.Microsecond

var (
	// fakeListeners maps each address to its *fakeListener. No address is used twice.
	fakeListeners    sync.Map
	fakeAddressCount atomic.Uint32
)

func TestMain(m *testing.M) {
	// readClock must also be positive in a bubble, whose clock starts in 2000.
	clockOrigin = clockOrigin.Add(-time.Since(time.Date(1999, time.December, 31, 0, 0, 0, 0, time.UTC)))
	m.Run()
}

// runInBubble runs test on a simulated clock, so that no wait for a CPU counts toward a timeout.
// Real sockets would stop that clock, so test uses listenFake and dialFake.
func runInBubble(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The clock stops at the test's end, and the client's goroutines end at their timeouts.
		t.Cleanup(func() { time.Sleep(time.Hour) })
		test(t)
	})
}

// runSubtestInBubble is t.Run for runInBubble.
func runSubtestInBubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { runInBubble(t, test) })
}

func allocateFakeAddress() *net.TCPAddr {
	count := fakeAddressCount.Add(1)
	return &net.TCPAddr{IP: net.IPv4(127, 1, byte(count>>23), byte(count>>15)), Port: 1<<15 | int(count&0x7FFF)}
}

// fakeListener completes each handshake without an Accept, as a kernel does. A dial on "udp" is a connection too.
type fakeListener struct {
	network string
	address net.Addr
	backlog chan net.Conn
	// ctx ends with Close.
	ctx    context.Context
	cancel context.CancelFunc
}

func listenFake(t testing.TB, network string) net.Listener {
	listener := &fakeListener{network: network, address: allocateFakeAddress(), backlog: make(chan net.Conn, 1024)}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	fakeListeners.Store(listener.address.String(), listener)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func (listener *fakeListener) Addr() net.Addr { return listener.address }

func (listener *fakeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-listener.backlog:
		return conn, nil
	case <-listener.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (listener *fakeListener) Close() error {
	fakeListeners.Delete(listener.address.String())
	listener.cancel()
	return nil
}

// dialFake is an Options.DialContext. A datagram to an address without a listener is lost.
func dialFake(ctx context.Context, network, address string) (net.Conn, error) {
	select {
	case <-time.After(fakeConnectDelay):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	changed := sync.NewCond(&sync.Mutex{})
	client := &fakeConn{changed: changed, address: allocateFakeAddress(), isDatagram: network == "udp"}
	server := &fakeConn{changed: changed, address: allocateFakeAddress(), isDatagram: network == "udp", peer: client}
	client.peer = server
	value, _ := fakeListeners.Load(address)
	if listener, _ := value.(*fakeListener); listener != nil && listener.network == network {
		server.address = listener.address
		context.AfterFunc(listener.ctx, func() { server.Close() })
		listener.backlog <- server
	} else if !client.isDatagram {
		return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
	}
	return client, nil
}

// fakeConn is one end of a connection without delay, whose writes never block.
type fakeConn struct {
	address    net.Addr
	peer       *fakeConn
	isDatagram bool
	// changed is shared with the peer. Its mutex guards the following fields of both ends.
	changed *sync.Cond
	// unread holds the peer's writes.
	unread                      [][]byte
	readDeadline, writeDeadline time.Time
	readTimer                   *time.Timer
	// resetsAtClose is SO_LINGER with a timeout of 0.
	isClosed, resetsAtClose bool
	// endErr is io.EOF or ECONNRESET once the peer has closed.
	endErr error
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (conn *fakeConn) Read(buffer []byte) (count int, err error) {
	conn.changed.L.Lock()
	defer conn.changed.L.Unlock()
	for ; ; conn.changed.Wait() {
		switch {
		case conn.isClosed:
			return 0, net.ErrClosed
		case hasPassed(conn.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case len(conn.unread) > 0:
			count = copy(buffer, conn.unread[0])
			if conn.unread[0] = conn.unread[0][count:]; len(conn.unread[0]) == 0 || conn.isDatagram {
				conn.unread = conn.unread[1:]
			}
			return count, nil
		case conn.endErr != nil:
			return 0, conn.endErr
		}
	}
}

func (conn *fakeConn) Write(data []byte) (count int, err error) {
	conn.update(func() {
		switch {
		case conn.isClosed:
			err = net.ErrClosed
		case hasPassed(conn.writeDeadline):
			err = os.ErrDeadlineExceeded
		case errors.Is(conn.endErr, syscall.ECONNRESET):
			err = syscall.EPIPE
		case len(data) > 0:
			count, conn.peer.unread = len(data), append(conn.peer.unread, bytes.Clone(data))
		}
	})
	return count, err
}

func (conn *fakeConn) Close() error {
	conn.update(func() {
		switch {
		case conn.isClosed:
		case conn.resetsAtClose || len(conn.unread) > 0:
			conn.peer.endErr = syscall.ECONNRESET
		default:
			conn.peer.endErr = io.EOF
		}
		conn.isClosed = true
	})
	return nil
}

// update calls change with the mutex, and then wakes the readers of both ends.
func (conn *fakeConn) update(change func()) {
	conn.changed.L.Lock()
	defer conn.changed.L.Unlock()
	change()
	conn.changed.Broadcast()
}

func (conn *fakeConn) SetReadDeadline(deadline time.Time) error {
	conn.update(func() {
		if conn.readTimer != nil {
			conn.readTimer.Stop()
		}
		// A bubble runs an expired timer in the calling goroutine, and two such calls at once crash the race detector.
		if conn.readDeadline = deadline; !deadline.IsZero() && !hasPassed(deadline) {
			conn.readTimer = time.AfterFunc(time.Until(deadline), func() { conn.update(func() {}) })
		}
	})
	return nil
}

func (conn *fakeConn) SetWriteDeadline(deadline time.Time) error {
	conn.update(func() { conn.writeDeadline = deadline })
	return nil
}

func (conn *fakeConn) SetDeadline(deadline time.Time) error {
	return errors.Join(conn.SetReadDeadline(deadline), conn.SetWriteDeadline(deadline))
}

func (conn *fakeConn) SetLinger(seconds int) error {
	conn.update(func() { conn.resetsAtClose = seconds == 0 })
	return nil
}

func (conn *fakeConn) LocalAddr() net.Addr              { return conn.address }
func (conn *fakeConn) RemoteAddr() net.Addr             { return conn.peer.address }
func (*fakeConn) SetKeepAlive(bool) error               { return nil }
func (*fakeConn) SyscallConn() (syscall.RawConn, error) { return nil, errors.ErrUnsupported }
