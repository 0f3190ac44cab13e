package clientleg

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	recordHeaderSize = 5
	// maxRecordSize is the largest plaintext of a TLS record.
	maxRecordSize = 16 << 10
)

// wouldBlockError is a temporary net.Error, which crypto/tls does not record as a permanent failure.
type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "no buffered input" }
func (wouldBlockError) Timeout() bool   { return true }
func (wouldBlockError) Temporary() bool { return true }

var errWouldBlock error = wouldBlockError{}

// Transport is the net.Conn below a client's tls.Conn. It uses the socket for the handshake,
// and memory buffers once a TLS leg owns the descriptor.
type Transport struct {
	// Conn is nil after detach.
	net.Conn
	input  []byte
	output *[]byte

	// crypto/tls keeps an input buffer as large as its largest read, so reads end with each record.
	// Tracking starts at detach, which is a record boundary unless the client sent more after its
	// Open frame. Only memory depends on that.
	header          [recordHeaderSize]byte
	headerSize      uint8
	recordRemaining uint16
}

// NewTransport wraps an accepted connection, which must implement syscall.Conn.
func NewTransport(conn net.Conn) *Transport { return &Transport{Conn: conn} }

// SyscallConn implements syscall.Conn, until a TLS leg owns the descriptor.
func (transport *Transport) SyscallConn() (syscall.RawConn, error) {
	return transport.Conn.(syscall.Conn).SyscallConn()
}

func (transport *Transport) Read(buffer []byte) (int, error) {
	if transport.Conn != nil {
		return transport.Conn.Read(buffer)
	}
	if len(transport.input) == 0 {
		return 0, errWouldBlock
	}
	count := transport.trackRecord(transport.input[:min(len(buffer), len(transport.input))])
	copy(buffer, transport.input[:count])
	transport.input = transport.input[count:]
	return count, nil
}

// trackRecord consumes and counts the leading bytes of data that belong to the current record.
func (transport *Transport) trackRecord(data []byte) int {
	count := 0
	if transport.recordRemaining == 0 {
		count = copy(transport.header[transport.headerSize:], data)
		if transport.headerSize += uint8(count); transport.headerSize < recordHeaderSize {
			return count
		}
		transport.headerSize, transport.recordRemaining = 0, binary.BigEndian.Uint16(transport.header[3:])
	}
	bodySize := min(len(data)-count, int(transport.recordRemaining))
	transport.recordRemaining -= uint16(bodySize)
	return count + bodySize
}

func (transport *Transport) Write(data []byte) (int, error) {
	if transport.Conn != nil {
		return transport.Conn.Write(data)
	}
	*transport.output = append(*transport.output, data...)
	return len(data), nil
}

// SetWriteDeadline ignores the deadlines that crypto/tls sets around its close_notify alert once a TLS leg owns the descriptor.
func (transport *Transport) SetWriteDeadline(deadline time.Time) error {
	if transport.Conn == nil {
		return nil
	}
	return transport.Conn.SetWriteDeadline(deadline)
}

// detachDescriptor takes the socket out of the Go network poller and returns its new descriptor.
// It closes the original connection in any case.
func (transport *Transport) detachDescriptor() (descriptor int, err error) {
	conn := transport.Conn
	transport.Conn = nil
	defer conn.Close()
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return -1, fmt.Errorf("detach client socket: %w", err)
	}
	var duplicateErr error
	err = raw.Control(func(original uintptr) { descriptor, duplicateErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, duplicateErr); err != nil {
		return -1, fmt.Errorf("detach client socket: %w", err)
	}
	return descriptor, nil
}
