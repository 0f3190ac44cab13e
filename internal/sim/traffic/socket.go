package traffic

import (
	"io"
	"net"

	"github.com/ovgate/ovgate/internal/net/rawsocket"
)

// attemptConn makes the TLS key exchange that follows its first Read wait in the attemptQueue.
type attemptConn struct {
	*net.TCPConn
	// stream is what package client would use for the bare TCPConn.
	stream io.ReadWriter
	// attempt is nil after the first Read.
	attempt *queuedAttempt
}

func newAttemptConn(socket *net.TCPConn, attempt *queuedAttempt) *attemptConn {
	return &attemptConn{TCPConn: socket, stream: rawsocket.Wrap(socket), attempt: attempt}
}

func (conn *attemptConn) Read(buffer []byte) (int, error) {
	count, err := conn.stream.Read(buffer)
	if conn.attempt != nil {
		conn.attempt.waitForProcessor()
		conn.attempt = nil
	}
	return count, err
}

func (conn *attemptConn) Write(data []byte) (int, error) { return conn.stream.Write(data) }
