package load

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
)

// The TCP ports of a guest.
const (
	EchoPort = 7000 + iota
	// SinkPort reads a payload offset, verifies the stream from there, and answers each
	// confirmationBytes with one byte. It closes the connection at the first wrong byte.
	SinkPort
	// SourcePort reads a payload offset and sends the stream from there.
	SourcePort
	// SSHPort is left to sshd.
	SSHPort
)

const (
	confirmationBytes = 1 << 20
	echoBufferBytes   = 16 << 10
)

var services = map[int]func(net.Conn) error{EchoPort: serveEcho, SinkPort: serveSink, SourcePort: serveSource}

// ServeGuest serves the guest's ports until a listener fails. It writes one line to output when it listens.
func ServeGuest(output io.Writer) error {
	failures := make(chan error, len(services))
	for port, serve := range services {
		listener, err := listenTCP(fmt.Sprintf(":%d", port))
		if err != nil {
			return err
		}
		go func() { failures <- acceptConnections(listener, serve) }()
	}
	fmt.Fprintln(output, "ready")
	return <-failures
}

// acceptConnections ignores the errors of serve, because its client reports them.
func acceptConnections(listener net.Listener, serve func(net.Conn) error) error {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			_ = serve(connection)
		}()
	}
}

func serveEcho(connection net.Conn) error {
	// The wrappers prevent splice, which needs a pipe for each connection.
	_, err := io.CopyBuffer(struct{ io.Writer }{connection}, struct{ io.Reader }{connection}, make([]byte, echoBufferBytes))
	return err
}

func serveSink(connection net.Conn) error {
	var offset payload
	if err := binary.Read(connection, binary.BigEndian, &offset); err != nil {
		return err
	}
	unconfirmedBytes := 0
	return offset.receiveStream(connection, func(byteCount int) (err error) {
		if unconfirmedBytes += byteCount; unconfirmedBytes >= confirmationBytes {
			unconfirmedBytes -= confirmationBytes
			_, err = connection.Write([]byte{0})
		}
		return err
	})
}

func serveSource(connection net.Conn) error {
	var offset payload
	if err := binary.Read(connection, binary.BigEndian, &offset); err != nil {
		return err
	}
	return offset.sendStream(connection)
}
