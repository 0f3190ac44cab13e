package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/net/rawsocket"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// endTimeout limits the wait for a full socket to take the End frame.
const endTimeout = 200 * time.Millisecond

var (
	errTruncated = errors.New("closed without a TLS close_notify alert")
	recordPool   = sync.Pool{New: func() any { return new([]byte) }}
)

// connectionState says what a connection carries. A connection only moves to a later state.
type connectionState uint8

const (
	// stateAttaching waits for the answer to its Attach frame, and sends nothing else.
	stateAttaching connectionState = iota
	// stateReplaying sends what the gateway lacks of the stream. New bytes queue behind that.
	stateReplaying
	stateReady
	// stateLost has ended or has been given up. The session takes no further frame from it.
	stateLost
)

// flusher says who writes the queued records to the socket. Records are queued only while someone does.
type flusher uint8

const (
	flusherNone flusher = iota
	// flusherWriter is a caller of Write, whose deadline applies to the socket.
	flusherWriter
	// flusherBackground is a goroutine that ends when the queue is empty or the socket is closed.
	flusherBackground
	// flusherFailed is permanent. The receiving goroutine handles the loss, since it may still read the session's result.
	flusherFailed
)

// connection is one TLS connection of a session to its gateway. One goroutine reads it until it ends, so that
// heartbeats and resets are seen while the application does not read.
type connection struct {
	session   *Conn
	transport transport
	tls       *tls.Conn
	// peer is nil for a session's first connection. attach is set before the receiving goroutine starts, until the answer.
	peer   *holder
	attach *ovgatev1.Attach
	// mayBeRemoved is set in the handshake if only the proof in an Attached frame makes the gateway trustworthy.
	mayBeRemoved bool
	// sizer belongs to the flusher.
	sizer recordSizer

	// Owned by the receiving goroutine.
	decoder frame.Decoder
	// armedAt is the last time at which input moved the read deadline. isOverdue is set once that has passed.
	armedAt   time.Duration
	isOverdue bool

	// Guarded by the session's mutex.
	state   connectionState
	flusher flusher
	// isSilent is set while the monitor watches the connection. Input does not clear it before distrustedUntil.
	isSilent        bool
	distrustedUntil time.Duration
	// hasDisconnected is set once the receiving goroutine has seen the end of the connection.
	hasDisconnected bool
	end             endConfirmation
	// transferCount is that of the last Witnesses frame.
	transferCount uint64
	// ackedOffset is the offset in the last Ack frame, and statedLimit the credit limit in the Attach frame.
	ackedOffset, statedLimit frame.Offset
	unsent                   *[]byte // TLS records; nil when there are none
	// endDeadline is zero until sendEnd.
	socketDeadline, endDeadline time.Time
}

// tcpOptions is the part of *net.TCPConn that a custom dialer's connection should keep.
type tcpOptions interface {
	SetLinger(seconds int) error
	SetKeepAlive(enabled bool) error
}

func newConnection(session *Conn, socket net.Conn, tlsConfig *tls.Config, state connectionState) *connection {
	c := &connection{session: session, state: state}
	c.transport = transport{coalescingConn: coalescingConn{Conn: socket}, owner: c}
	c.tls = tls.Client(&c.transport, tlsConfig)
	return c
}

// runHandshake adds extension to its timeout, and closes the socket if it fails.
func (c *connection) runHandshake(ctx context.Context, extension time.Duration) (err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout+extension+c.session.monitor.getLag())
	defer cancel()
	if socket, ok := c.transport.Conn.(tcpOptions); ok {
		// The death of this process must look like a reset. TCP keepalive would send one after an outage.
		if err = socket.SetLinger(0); err == nil {
			err = socket.SetKeepAlive(false)
		}
		configureRetransmission(c.transport.Conn, c.session.monitor.options.idleClientTimeout)
	}
	if err == nil {
		err = c.tls.HandshakeContext(ctx)
	}
	if protocol := c.tls.ConnectionState().NegotiatedProtocol; err == nil && protocol != frame.ALPN {
		err = fmt.Errorf("negotiated protocol is %q, expected %q", protocol, frame.ALPN)
	}
	if err != nil {
		c.transport.Close()
	}
	return err
}

// getPeerName returns the node name in the gateway's certificate.
func (c *connection) getPeerName() string {
	return pki.GetIdentity(c.tls.ConnectionState().PeerCertificates[0]).Name
}

// sendFirstFrame sends the Open or Attach frame with the end of the handshake. Later records are queued.
func (c *connection) sendFirstFrame(encoded []byte) error {
	_, err := c.tls.Write(encoded)
	if err == nil {
		err = c.transport.flushWrites()
	}
	c.transport.stream = rawsocket.Wrap(c.transport.Conn)
	return err
}

// isAttached reports whether the gateway takes the session's frames on the connection. It requires the mutex.
func (c *connection) isAttached() bool { return c.state == stateReplaying || c.state == stateReady }

// markLost releases a Write that waits for the connection. It requires the mutex.
func (c *connection) markLost() {
	c.state = stateLost
	c.updateSocketDeadline()
	c.session.writable.Broadcast()
}

// enableOrderlyClose makes the kernel deliver the written bytes after the socket's close, instead of a RST.
func (c *connection) enableOrderlyClose() {
	if socket, ok := c.transport.Conn.(tcpOptions); ok {
		_ = socket.SetLinger(-1) // It fails only if the socket is closed.
	}
}

// transport lies below crypto/tls. After the first frame it queues records instead of writing them.
// So several records share a system call, a Credit frame never blocks Read, and a write deadline
// leaves the TLS state intact.
type transport struct {
	coalescingConn
	owner *connection
	// stream replaces the socket's Read and Write after the first frame, before the receiving goroutine starts.
	stream io.ReadWriter
}

func (transport *transport) Write(records []byte) (int, error) {
	if transport.stream == nil {
		return transport.coalescingConn.Write(records)
	}
	c := transport.owner
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	if c.flusher == flusherFailed {
		return len(records), nil
	}
	if c.unsent == nil {
		c.unsent = recordPool.Get().(*[]byte)
	}
	*c.unsent = append(*c.unsent, records...)
	if c.flusher == flusherNone {
		c.setFlusher(flusherBackground)
		go c.flushRecords()
	}
	return len(records), nil
}

// Read keeps the end of the TCP stream, which any proxy can cause, apart from the gateway's
// close_notify alert. crypto/tls would report both as io.EOF.
func (transport *transport) Read(buffer []byte) (count int, err error) {
	if transport.stream == nil {
		count, err = transport.coalescingConn.Read(buffer)
	} else if count, err = transport.stream.Read(buffer); count > 0 {
		// Any byte ends a silence, because one record can take longer than that on a slow link.
		transport.owner.recordInput()
	}
	if errors.Is(err, io.EOF) {
		err = errTruncated
	}
	return count, err
}

// SetWriteDeadline ignores the deadlines that crypto/tls sets around its close_notify alert.
func (*transport) SetWriteDeadline(time.Time) error { return nil }

// queueFrames queues whole frames, if there are any, as one record. It does not block or retain encoded.
func (c *connection) queueFrames(encoded []byte) {
	if len(encoded) > 0 {
		// Writing fails only after a TLS alert in either direction, when no frame matters any more.
		_, _ = c.tls.Write(encoded)
	}
}

// setFlusher requires the mutex.
func (c *connection) setFlusher(next flusher) {
	c.flusher = next
	c.updateSocketDeadline()
}

// updateSocketDeadline gives the socket the deadline of the current flusher. It requires the mutex.
func (c *connection) updateSocketDeadline() {
	expected := c.endDeadline
	switch {
	case c.flusher == flusherNone:
		return
	case c.flusher != flusherWriter || !expected.IsZero():
	case c.session.isClosed || c.state == stateLost:
		expected = clockOrigin
	default:
		expected = c.session.writeDeadline.time
	}
	if !expected.Equal(c.socketDeadline) {
		c.socketDeadline = expected
		// An error means that the socket is closed, which the write reports.
		_ = c.transport.Conn.SetWriteDeadline(expected)
	}
}

// flushRecords writes the queued records. Only the flusher calls it. If a Write's deadline interrupts it, a
// goroutine takes over, since the bytes count as written.
func (c *connection) flushRecords() {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	next := flusherNone
	for c.unsent != nil && next == flusherNone {
		records := c.unsent
		c.unsent = nil
		c.session.mutex.Unlock()
		count, err := c.transport.stream.Write(*records)
		c.session.mutex.Lock()
		if errors.Is(err, os.ErrDeadlineExceeded) && c.flusher == flusherWriter {
			*records = append((*records)[:0], (*records)[count:]...)
			if c.unsent != nil {
				*records = append(*records, *c.unsent...)
			}
			c.unsent = records
			c.setFlusher(flusherBackground)
			go c.flushRecords()
			return
		}
		if err != nil {
			next = flusherFailed
		}
		*records = (*records)[:0]
		recordPool.Put(records)
	}
	c.flusher = next
	c.session.writable.Broadcast()
}

// sendEnd returns when the kernel has the End frame, so that the process may exit, or after endTimeout.
func (c *connection) sendEnd() (isSent bool) {
	mutex := &c.session.mutex
	mutex.Lock()
	isFlusher := c.flusher == flusherNone
	if isFlusher {
		c.flusher = flusherBackground
	}
	c.endDeadline = time.Now().Add(endTimeout)
	c.updateSocketDeadline()
	mutex.Unlock()
	c.queueFrames(frame.AppendHeader(nil, frame.TypeEnd, 0))
	if isFlusher {
		c.flushRecords()
	}
	mutex.Lock()
	defer mutex.Unlock()
	for c.flusher == flusherWriter || c.flusher == flusherBackground {
		c.session.writable.Wait()
	}
	return c.flusher == flusherNone
}
