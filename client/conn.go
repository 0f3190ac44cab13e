package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"sync"
	"time"
	"unique"

	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// closeTimeout limits the time for which Close waits for the guest to acknowledge the last bytes.
const closeTimeout = 30 * time.Second

// Info identifies a session.
type Info struct {
	SessionID       string
	Gateway         string
	Incarnation     uint64
	GatewayEndpoint string
	// VM and VMID identify the VM, which for a service is the chosen backend.
	VM   string
	VMID string
	// Tenant owns the VM. TenantID is empty if the broker predates it.
	Tenant   string
	TenantID string
	// IngressEndpoint is the source IP:PORT that the guest sees.
	IngressEndpoint string
}

// Conn is one session. It implements net.Conn, and all its methods are safe for concurrent use.
//
// One goroutine reads the socket until the session ends, so that heartbeats and resets are seen
// while the application does not read. Buffers are held only while they contain data.
type Conn struct {
	// Immutable once the session is open.
	transport       transport
	tls             *tls.Conn
	monitor         *monitor
	client          *Client
	info            Info
	clientAddress   string
	brokerWitnesses unique.Handle[string]
	done            chan struct{}
	fallback        *heldFallback // may be nil
	handshakeTime   time.Duration // of TCP and TLS

	// Owned by the receiving goroutine.
	decoder          frame.Decoder
	gatewayWitnesses unique.Handle[string]
	// gatewayTimeoutMillis is Opened.ClientTimeoutMs.
	gatewayTimeoutMillis uint32
	// suspectedAt is 0, or the time of the last Suspected frame that the monitor was told of.
	suspectedAt time.Duration

	// writeMutex orders Write and CloseWrite. It precedes the locks of crypto/tls, which precede
	// mutex: no method of the TLS connection may be called with mutex held.
	writeMutex sync.Mutex
	sizer      recordSizer

	mutex       sync.Mutex
	readable    sync.Cond
	writable    sync.Cond
	isOpened    bool
	finSent     bool
	finReceived bool
	isClosed    bool // by Close or Abort
	isAborting  bool // by AbortAfterWrites
	hasEnded    bool
	// mayGuestRead is the last answer to a GuestProbe frame.
	mayGuestRead, isGuestProbePending bool
	// activityCount is the number of heartbeat datagrams until the session is idle. Stream data or a
	// FIN in either direction sets it, and a Heartbeat frame clears it.
	activityCount   uint8
	heartbeatSource heartbeatSource
	heardAt         time.Duration // a value of readClock
	nextGuestProbe  time.Duration // a value of readClock
	failure         *Error        // nil after an orderly end
	endedAt         time.Duration // a value of readClock

	// pausedFor is the time for which the gateway reported a paused VM before Opened, up to pausedAt.
	pausedFor, pausedAt time.Duration
	// earlyData holds the bytes in Open, unless the gateway has discarded them, until Dial returns.
	earlyData []byte

	received     byteQueue
	window       frame.Window
	readDeadline deadline

	credit         int
	unsent         *[]byte // TLS records; nil when there are none
	flusher        flusher
	writeDeadline  deadline
	socketDeadline time.Time
}

// tcpOptions is the part of *net.TCPConn that a custom dialer's connection should keep.
type tcpOptions interface {
	SetLinger(seconds int) error
	SetKeepAlive(enabled bool) error
}

func newConn(socket net.Conn, tlsConfig *tls.Config, monitor *monitor, info Info) *Conn {
	conn := &Conn{monitor: monitor, info: info, done: make(chan struct{}), credit: frame.InitialCredit}
	conn.readable.L, conn.writable.L = &conn.mutex, &conn.mutex
	conn.transport = transport{coalescingConn: coalescingConn{Conn: socket}, owner: conn}
	conn.tls = tls.Client(&conn.transport, tlsConfig)
	return conn
}

// runHandshake closes the socket if it fails.
func (conn *Conn) runHandshake(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if socket, ok := conn.transport.Conn.(tcpOptions); ok {
		// The death of this process must look like a reset. TCP keepalive would end the session
		// during a network outage that the client timeout tolerates.
		if err = socket.SetLinger(0); err == nil {
			err = socket.SetKeepAlive(false)
		}
		configureRetransmission(conn.transport.Conn, conn.monitor.options.idleClientTimeout)
	}
	if err == nil {
		err = conn.tls.HandshakeContext(ctx)
	}
	if protocol := conn.tls.ConnectionState().NegotiatedProtocol; err == nil && protocol != frame.ALPN {
		err = fmt.Errorf("negotiated protocol is %q, expected %q", protocol, frame.ALPN)
	}
	if err != nil {
		conn.transport.Close()
	}
	return err
}

// Info identifies the session.
func (conn *Conn) Info() Info { return conn.info }

// LocalAddr returns the local address of the connection to the gateway.
func (conn *Conn) LocalAddr() net.Addr { return conn.transport.LocalAddr() }

// RemoteAddr returns the address of the gateway, or of the proxy in front of it.
func (conn *Conn) RemoteAddr() net.Addr { return conn.transport.RemoteAddr() }

// Done returns a channel that is closed when the session has ended, in order or not. Received
// bytes may remain to be read.
func (conn *Conn) Done() <-chan struct{} { return conn.done }

// Err returns the *Error that ended the session. It is nil while the session is open and after an
// orderly end.
func (conn *Conn) Err() error {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.failure == nil {
		return nil
	}
	return conn.failure
}

// Close ends the stream to the guest, discards the stream from it, and waits until the guest has
// acknowledged every written byte. It returns the session's *Error if that fails. After 30 s it
// returns os.ErrDeadlineExceeded, and the delivery continues for as long as the process runs.
func (conn *Conn) Close() error {
	if !conn.startClose() {
		return net.ErrClosed
	}
	select {
	case <-conn.done:
		return conn.Err()
	case <-time.After(closeTimeout):
		return fmt.Errorf("close session %s: no acknowledgment from the guest within %v: %w", conn.info.SessionID, closeTimeout, os.ErrDeadlineExceeded)
	}
}

// startClose is Close without its wait. It reports whether this is the first call.
func (conn *Conn) startClose() bool {
	if !conn.markClosed() {
		return false
	}
	conn.writeMutex.Lock()
	if conn.sendFin() == nil {
		// The close_notify alert tells the gateway not to wait for the end of the guest's stream.
		// It is only queued, so a failure surfaces as the session's error.
		_ = conn.tls.CloseWrite()
	}
	conn.writeMutex.Unlock()
	return true
}

// Abort resets the session at once. Bytes that the guest has not received are lost.
func (conn *Conn) Abort() {
	conn.markClosed()
	conn.failSession(CodeConnectionReset, "aborted by the client")
}

// AbortAfterWrites resets the session after the bytes written so far. It returns once the gateway has them, or the
// session has failed. The gateway delivers them, also after a pause, unless the guest stops taking them.
// After CloseWrite the stream is complete, so this is Close without its timeout.
func (conn *Conn) AbortAfterWrites() {
	if conn.markClosed() {
		conn.mutex.Lock()
		conn.isAborting = true
		conn.mutex.Unlock()
		conn.writeMutex.Lock()
		_ = conn.tls.CloseWrite() // It is only queued.
		conn.writeMutex.Unlock()
	}
	<-conn.done
}

// markClosed interrupts Read and Write. It reports whether this is the first call.
func (conn *Conn) markClosed() bool {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.isClosed {
		return false
	}
	conn.isClosed = true
	conn.received.clear()
	conn.readDeadline.set(time.Time{}, &conn.readable)
	conn.writeDeadline.set(time.Time{}, &conn.writable)
	conn.updateSocketDeadline()
	return true
}

// isIdle reports whether no caller is known to wait for the gateway.
func (conn *Conn) isIdle() bool {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	isEnding := conn.isClosed || conn.finReceived
	return conn.isOpened && conn.activityCount == 0 && !isEnding && conn.credit > 0
}

func (conn *Conn) failSession(code Code, format string, arguments ...any) {
	conn.endSession(&Error{Code: code, Message: fmt.Sprintf(format, arguments...)})
}

// endSession closes the socket: in order if failure is nil, and otherwise with a TCP reset. It completes
// failure with the session's identity. Only the first call has an effect.
func (conn *Conn) endSession(failure *Error) {
	conn.mutex.Lock()
	if conn.hasEnded {
		conn.mutex.Unlock()
		return
	}
	if failure != nil {
		failure.SessionID, failure.Gateway, failure.Incarnation = conn.info.SessionID, conn.info.Gateway, conn.info.Incarnation
		failure.Step = StepGuest
		if conn.isOpened {
			failure.Step = StepSession
		}
		if conn.isOpened && failure.Code == CodeGatewayLost {
			conn.fallback.storeTicket() // The process may exit as soon as it sees the failure.
		}
	}
	conn.hasEnded, conn.failure, conn.endedAt = true, failure, readClock()
	conn.readable.Broadcast()
	conn.writable.Broadcast()
	conn.mutex.Unlock()

	if socket, ok := conn.transport.Conn.(tcpOptions); ok && failure == nil {
		// If this fails, the gateway sees a reset after it has finished with the session.
		_ = socket.SetLinger(-1)
	}
	conn.transport.Close()
	close(conn.done)
}

// SetDeadline implements net.Conn. The session stays usable after a deadline has passed.
func (conn *Conn) SetDeadline(t time.Time) error {
	if err := conn.SetReadDeadline(t); err != nil {
		return err
	}
	return conn.SetWriteDeadline(t)
}

// SetReadDeadline implements net.Conn.
func (conn *Conn) SetReadDeadline(t time.Time) error {
	return conn.setDeadline(&conn.readDeadline, t, &conn.readable)
}

// SetWriteDeadline implements net.Conn.
func (conn *Conn) SetWriteDeadline(t time.Time) error {
	return conn.setDeadline(&conn.writeDeadline, t, &conn.writable)
}

func (conn *Conn) setDeadline(target *deadline, t time.Time, waiters *sync.Cond) error {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.isClosed {
		return net.ErrClosed
	}
	target.set(t, waiters)
	conn.updateSocketDeadline()
	return nil
}

// deadline wakes the waiters of a condition variable, whose lock guards it.
type deadline struct {
	time  time.Time
	timer *time.Timer
}

func (deadline *deadline) set(t time.Time, waiters *sync.Cond) {
	// Adding the remaining time to a monotonic reading makes hasPassed agree with the timer.
	if now := time.Now(); !t.IsZero() {
		t = now.Add(t.Sub(now))
	}
	deadline.time = t
	switch {
	case t.IsZero() && deadline.timer != nil:
		deadline.timer.Stop()
	case deadline.timer != nil:
		deadline.timer.Reset(time.Until(t))
	case !t.IsZero():
		deadline.timer = time.AfterFunc(time.Until(t), func() {
			waiters.L.Lock()
			defer waiters.L.Unlock()
			waiters.Broadcast()
		})
	}
	waiters.Broadcast()
}

func (deadline *deadline) hasPassed() bool {
	return !deadline.time.IsZero() && time.Until(deadline.time) <= 0
}
