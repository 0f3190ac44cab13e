//go:build unix

package admission

import (
	"cmp"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"
)

const (
	// maxHandshakeSize limits what a client may send during its handshake. crypto/tls alone would
	// buffer 64 KiB for each connection.
	maxHandshakeSize = 16 << 10
	// helloBufferSize holds a ClientHello with a post-quantum key share.
	helloBufferSize = 2 << 10
)

var errHandshakeSize = errors.New("the handshake exceeds its size limit")

// admittedConn lies below a client's tls.Conn. It releases the handshake's slot when the server
// has computed its first flight, or needs more input for that. It then takes another.
type admittedConn struct {
	net.Conn
	controller *Controller
	// Guarded by the controller's mutex.
	counted, waiting entry[*admittedConn]
	waitTimer        *time.Timer
	tenant           string
	// slotResult is nil until the handshake needs a second slot. It has capacity one and is never closed.
	slotResult chan bool

	// One goroutine at a time writes these, and only until the handshake ends.
	hello                           []byte // received, and not yet read by crypto/tls
	receivedSize                    int
	slotStart                       time.Time
	hasExchangedKeys, isEstablished bool
}

// Unwrap returns the accepted connection below conn, which must come from a Controller.
func Unwrap(conn *tls.Conn) net.Conn { return conn.NetConn().(*admittedConn).Conn }

// UnwrapHello is Unwrap for the tls.Config.GetConfigForClient of a Controller.
func UnwrapHello(hello *tls.ClientHelloInfo) net.Conn { return hello.Conn.(*admittedConn).Conn }

// Release ends the Controller's ownership of conn, which then no longer counts against its limit.
// It reports false if conn has been closed or evicted.
func Release(conn *tls.Conn) bool {
	admitted := conn.NetConn().(*admittedConn)
	return admitted.controller.removeConnection(admitted)
}

// RefuseHello closes the connection with ReasonUnavailable. It is for the tls.Config.GetConfigForClient
// of a Controller, which precedes the key exchange.
func RefuseHello(hello *tls.ClientHelloInfo) {
	hello.Conn.(*admittedConn).sendRefusal(ReasonUnavailable)
}

// receiveWithoutBlocking takes what the socket holds. It leaves any error to the next read.
func (conn *admittedConn) receiveWithoutBlocking(buffer []byte) {
	raw, err := conn.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Read(func(descriptor uintptr) bool {
		count, _ := syscall.Read(int(descriptor), buffer)
		conn.hello = append(conn.hello, buffer[:max(count, 0)]...)
		conn.receivedSize = len(conn.hello)
		return true
	})
}

// receiveFirstRecord blocks until hello holds the first record.
func (conn *admittedConn) receiveFirstRecord() error {
	err := conn.SetDeadline(time.Now().Add(conn.controller.config.HandshakeTimeout))
	for buffer := make([]byte, helloBufferSize); err == nil && !hasFirstRecord(conn.hello); {
		var count int
		count, err = conn.receiveHandshake(buffer)
		conn.hello = append(conn.hello, buffer[:count]...)
	}
	return err
}

func (conn *admittedConn) receiveHandshake(buffer []byte) (int, error) {
	if conn.receivedSize >= maxHandshakeSize {
		return 0, errHandshakeSize
	}
	count, err := conn.Conn.Read(buffer)
	conn.receivedSize += count
	return count, err
}

func (conn *admittedConn) Read(buffer []byte) (int, error) {
	if len(conn.hello) > 0 {
		count := copy(buffer, conn.hello)
		if conn.hello = conn.hello[count:]; len(conn.hello) == 0 {
			conn.hello = nil
		}
		return count, nil
	}
	if conn.isEstablished {
		return conn.Conn.Read(buffer)
	}
	conn.releaseSlot()
	count, err := conn.receiveHandshake(buffer)
	if err == nil && !conn.hasExchangedKeys && !conn.waitForSlot() {
		return 0, net.ErrClosed
	}
	return count, err
}

// waitForSlot reports false if the connection has been refused or evicted instead.
func (conn *admittedConn) waitForSlot() bool {
	controller := conn.controller
	conn.slotResult = make(chan bool, 1)
	if excess := controller.requestSlot(conn, conn.tenant, controller.getConnectionLimit()); excess != nil {
		excess.refuseSlot(ReasonQueueFull)
	}
	return <-conn.slotResult
}

// refuseSlot ends a connection that has left the queue without a slot.
func (conn *admittedConn) refuseSlot(reason Reason) {
	conn.sendRefusal(reason)
	conn.reportNoSlot()
}

func (conn *admittedConn) reportNoSlot() {
	if conn.slotResult != nil {
		conn.slotResult <- false
	}
}

func (conn *admittedConn) Write(data []byte) (int, error) {
	if !conn.hasExchangedKeys && isServerHello(data) {
		conn.hasExchangedKeys = true
	}
	conn.releaseSlot()
	return conn.Conn.Write(data)
}

func (conn *admittedConn) Close() error {
	conn.controller.removeConnection(conn)
	return conn.Conn.Close()
}

func (conn *admittedConn) releaseSlot() {
	if !conn.slotStart.IsZero() {
		conn.controller.releaseSlot(time.Since(conn.slotStart))
		conn.slotStart = time.Time{}
	}
}

// sendRefusal does not block, since the socket's send buffer is empty.
func (conn *admittedConn) sendRefusal(reason Reason) {
	if conn.controller.omitsRetryDelay {
		conn.closeFor(reason)
		return
	}
	retryDelay := conn.controller.scheduleRetry(time.Now())
	if reason == ReasonOverloaded {
		retryDelay = max(retryDelay, OverloadRetryDelay)
	}
	_, _ = conn.Conn.Write(encodeRefusal(retryDelay)) // A client that has gone needs no answer.
	conn.closeFor(reason)
}

func (conn *admittedConn) closeFor(reason Reason) {
	if isEvicted := !conn.controller.removeConnection(conn); !isEvicted {
		conn.controller.config.OnRefusal(reason)
		conn.Conn.Close()
	}
}

func (conn *admittedConn) failHandshake(err error) {
	slog.Debug("TLS handshake failed", "client", conn.RemoteAddr(), "error", err)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		conn.closeFor(ReasonHandshakeTimeout)
	case errors.Is(err, errHandshakeSize):
		conn.closeFor(ReasonHandshakeSize)
	case conn.receivedSize == 0:
		conn.closeFor(ReasonNoData)
	default:
		conn.closeFor(ReasonHandshakeFailed)
	}
}

// runHandshake requires a slot. The handler gets a connection without a deadline.
func (conn *admittedConn) runHandshake() {
	server := tls.Server(conn, conn.controller.tlsConfig)
	err := conn.SetDeadline(time.Now().Add(conn.controller.config.HandshakeTimeout))
	if err == nil {
		err = server.Handshake()
	}
	conn.releaseSlot()
	if err = cmp.Or(err, conn.SetDeadline(time.Time{})); err != nil {
		conn.failHandshake(err)
		return
	}
	conn.isEstablished = true
	conn.controller.handle(server)
}
