package clientleg

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/protocol/tlsrecord"
)

const (
	// maxRecordSize is the largest plaintext of a TLS record.
	maxRecordSize = tlsrecord.MaxDataSize
	// connReadSize holds an Open frame without early data.
	connReadSize = 2 << 10
)

// Transport is the net.Conn below a client's tls.Conn, until a leg owns the descriptor.
type Transport struct{ tlsrecord.Transport }

// NewTransport wraps an accepted connection, which must implement syscall.Conn.
func NewTransport(conn net.Conn) *Transport { return &Transport{tlsrecord.Transport{Conn: conn}} }

// SyscallConn implements syscall.Conn.
func (transport *Transport) SyscallConn() (syscall.RawConn, error) {
	return transport.Conn.(syscall.Conn).SyscallConn()
}

// detachDescriptor takes the socket out of the Go network poller and returns its new descriptor.
// It closes the original connection in any case.
func (transport *Transport) detachDescriptor() (descriptor int, err error) {
	defer transport.Close()
	raw, err := transport.SyscallConn()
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

// Conn is a client's blocking connection between its handshake and its leg. One Read at a time may run beside any Write.
type Conn struct {
	// Conn has the addresses, the deadlines and the handshake's results. It neither reads nor writes.
	*tls.Conn
	transport *Transport
	unread    unreadInput
	// mutex guards codec, whose output Read uses too. It is held until the socket has a record, to keep their order.
	mutex sync.Mutex
	codec tlsrecord.Codec
}

// unreadInput has left the socket. The plaintext precedes the ciphertext.
type unreadInput struct{ plaintext, ciphertext []byte }

// TakeOver continues conn, whose handshake over transport had the configuration of Transport.ConfigureHandshake.
func TakeOver(conn *tls.Conn, transport *Transport) (next *Conn, err error) {
	next = &Conn{Conn: conn, transport: transport}
	if next.unread.ciphertext, err = transport.TakeOver(conn, &next.codec); err != nil {
		return nil, err
	}
	return next, nil
}

func (conn *Conn) Read(buffer []byte) (int, error) {
	unread := &conn.unread
	for len(unread.plaintext) == 0 && len(buffer) > 0 {
		if err := conn.decodeRecord(); err != nil {
			return 0, err
		}
		if len(unread.plaintext)+len(unread.ciphertext) == 0 {
			ciphertext := make([]byte, connReadSize)
			count, err := io.ReadAtLeast(conn.transport.Conn, ciphertext, 1)
			if err != nil {
				return 0, err
			}
			unread.ciphertext = ciphertext[:count]
		}
	}
	count := copy(buffer, unread.plaintext)
	unread.plaintext = unread.plaintext[count:]
	return count, nil
}

// decodeRecord consumes the unread ciphertext up to the end of one record.
func (conn *Conn) decodeRecord() (err error) {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	conn.unread.plaintext, conn.unread.ciphertext, err = conn.codec.Decode(conn.unread.ciphertext, nil)
	if alert := conn.codec.AppendAlert(nil); len(alert) > 0 {
		_, _ = conn.transport.Conn.Write(alert) // The caller gets the cause.
	}
	return err
}

// Write fails permanently once the socket has refused a record, or a part of one.
func (conn *Conn) Write(data []byte) (int, error) {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	// AppendData changes its argument, which io.Writer forbids.
	records, err := conn.codec.AppendData(nil, bytes.Clone(data))
	if err != nil {
		return 0, err
	}
	if _, err := conn.transport.Conn.Write(records); err != nil {
		conn.codec.AppendClose(nil)
		return 0, err
	}
	return len(data), nil
}
