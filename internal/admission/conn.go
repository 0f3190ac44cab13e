package admission

import (
	"cmp"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"time"
)

// maxHandshakeSize limits what a client may send during its handshake. crypto/tls alone would
// buffer 64 KiB for each connection, and a post-quantum ClientHello has less than 2 KiB.
const maxHandshakeSize = 16 << 10

var errRefused = errors.New("refused by admission control")

// admittedConn lies below a client's tls.Conn. It releases the handshake's slot at the server's first write.
type admittedConn struct {
	net.Conn
	controller *Controller
	entry      entry[*admittedConn] // guarded by the controller's mutex

	// Only the handshake's goroutine writes these, and only until the handshake ends.
	slotStart     time.Time
	refusal       Reason
	receivedSize  int
	isEstablished bool
}

// Unwrap returns the accepted connection below conn, which must come from a Controller.
func Unwrap(conn *tls.Conn) net.Conn { return conn.NetConn().(*admittedConn).Conn }

// Release ends the Controller's ownership of conn, which then no longer counts against its limit.
// It reports false if conn has been closed or evicted.
func Release(conn *tls.Conn) bool {
	admitted := conn.NetConn().(*admittedConn)
	return admitted.controller.removeConnection(admitted)
}

func (conn *admittedConn) Read(buffer []byte) (int, error) {
	if conn.isEstablished {
		return conn.Conn.Read(buffer)
	}
	if conn.receivedSize >= maxHandshakeSize {
		conn.refusal = ReasonHandshakeSize
		return 0, errRefused
	}
	count, err := conn.Conn.Read(buffer)
	conn.receivedSize += count
	return count, err
}

func (conn *admittedConn) Write(data []byte) (int, error) {
	conn.releaseSlot()
	if conn.refusal != "" {
		// crypto/tls follows a refusal with an alert, which would only cost a packet.
		return 0, net.ErrClosed
	}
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

func (conn *admittedConn) refuse(reason Reason) error {
	conn.refusal = reason
	_, err := conn.Conn.Write(encodeRefusal(conn.controller.scheduleRetry(time.Now())))
	return cmp.Or(err, errRefused)
}

// runHandshake returns a connection without a deadline. After a failure it closes conn and returns nil.
func (conn *admittedConn) runHandshake() *tls.Conn {
	controller := conn.controller
	server := tls.Server(conn, controller.tlsConfig)
	err := conn.SetDeadline(time.Now().Add(controller.config.HandshakeTimeout))
	if err == nil {
		err = server.Handshake()
		conn.releaseSlot()
	}
	if err == nil {
		err = conn.SetDeadline(time.Time{})
	}
	if conn.isEstablished = err == nil; conn.isEstablished {
		return server
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		conn.refusal = ReasonHandshakeTimeout
	}
	if isEvicted := !controller.removeConnection(conn); !isEvicted {
		controller.config.OnRefusal(cmp.Or(conn.refusal, ReasonHandshakeFailed))
		slog.Debug("TLS handshake failed", "client", conn.RemoteAddr(), "error", err)
		conn.Conn.Close()
	}
	return nil
}
