package clientleg

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// tlsHeaderSize covers a TLS record's type, version and length.
const tlsHeaderSize = 5

// errInputExhausted is a temporary net.Error, which crypto/tls does not record as a permanent failure.
var errInputExhausted = os.ErrDeadlineExceeded

// RecordConn is the net.Conn of a client that is routed by its TLS server name. It uses the socket until
// DetachDescriptor, and then the buffers of a terminated leg. No read passes the end of a TLS record. So
// whatever follows a ClientHello or a handshake stays in the socket, and crypto/tls buffers one record at most.
type RecordConn struct {
	// file is nil after DetachDescriptor.
	file          *os.File
	local, remote net.Addr
	input         []byte
	output        *[]byte

	header     [tlsHeaderSize]byte
	headerSize int
	// remainingSize is the size of the present record's body that has not been read.
	remainingSize int
}

// NewRecordConn takes over a non-blocking socket.
func NewRecordConn(descriptor int, local, remote net.Addr) *RecordConn {
	return &RecordConn{file: os.NewFile(uintptr(descriptor), "client socket"), local: local, remote: remote}
}

func (conn *RecordConn) Read(buffer []byte) (count int, err error) {
	isHeader := conn.remainingSize == 0
	if isHeader {
		buffer = buffer[:min(len(buffer), tlsHeaderSize-conn.headerSize)]
	} else {
		buffer = buffer[:min(len(buffer), conn.remainingSize)]
	}
	switch {
	case conn.file != nil:
		count, err = conn.file.Read(buffer)
	case len(conn.input) == 0:
		return 0, errInputExhausted
	default:
		count = copy(buffer, conn.input)
		conn.input = conn.input[count:]
	}
	if !isHeader {
		conn.remainingSize -= count
	} else if conn.headerSize += copy(conn.header[conn.headerSize:], buffer[:count]); conn.headerSize == tlsHeaderSize {
		conn.headerSize, conn.remainingSize = 0, int(binary.BigEndian.Uint16(conn.header[3:]))
	}
	return count, err
}

func (conn *RecordConn) Write(data []byte) (int, error) {
	if conn.file != nil {
		return conn.file.Write(data)
	}
	*conn.output = append(*conn.output, data...)
	return len(data), nil
}

// DetachDescriptor takes the socket out of the Go network poller and returns its new descriptor. It closes the old one in any case.
func (conn *RecordConn) DetachDescriptor() (descriptor int, err error) {
	file := conn.file
	conn.file = nil
	defer file.Close()
	raw, err := file.SyscallConn()
	if err == nil {
		controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
		err = errors.Join(controlErr, err)
	}
	if err != nil {
		return -1, fmt.Errorf("detach client socket: %w", err)
	}
	return descriptor, nil
}

// Close must not follow DetachDescriptor.
func (conn *RecordConn) Close() error { return conn.file.Close() }

// LocalAddr implements net.Conn.
func (conn *RecordConn) LocalAddr() net.Addr { return conn.local }

// RemoteAddr implements net.Conn.
func (conn *RecordConn) RemoteAddr() net.Addr { return conn.remote }

// SetDeadline must not follow DetachDescriptor.
func (conn *RecordConn) SetDeadline(deadline time.Time) error { return conn.file.SetDeadline(deadline) }

// SetReadDeadline must not follow DetachDescriptor.
func (conn *RecordConn) SetReadDeadline(deadline time.Time) error {
	return conn.file.SetReadDeadline(deadline)
}

// SetWriteDeadline has no effect after DetachDescriptor, where crypto/tls calls it for a close_notify alert.
func (conn *RecordConn) SetWriteDeadline(deadline time.Time) error {
	if conn.file == nil {
		return nil
	}
	return conn.file.SetWriteDeadline(deadline)
}
