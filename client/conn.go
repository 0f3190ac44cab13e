package client

import (
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/ovgate/ovgate/internal/protocol/stream"
)

// closeTimeout limits the time for which Close waits for the guest to acknowledge the last bytes.
const closeTimeout = 30 * time.Second

// Info identifies a session.
type Info struct {
	SessionID string
	// Gateway, Incarnation and GatewayEndpoint change when the session is transferred.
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
// The session outlives its connection to the gateway: after a reset of that connection, a new address
// or a suspend, or a transfer to another gateway, it continues on a new one. Buffers are held only while they contain data.
type Conn struct {
	// Immutable once the session is open.
	monitor         *monitor
	client          *Client
	info            Info // without the gateway
	id              uint64
	admissionHint   string
	brokerWitnesses unique.Handle[string]
	done            chan struct{}
	fallback        *heldFallback // may be nil
	handshakeTime   time.Duration // of TCP and TLS
	// attachKey proves the session's ownership, and never leaves the process. Only gateways that were given the session know its public key.
	attachKey ed25519.PrivateKey
	// clientAddress is Opened.ClientAddress, unless the session can reattach.
	clientAddress string

	// holder is never nil. It changes under the mutex.
	holder atomic.Pointer[holder]
	// subscription may be nil. The mutex of subscriptions guards it.
	subscription *subscription

	// writeMutex orders Write and CloseWrite. It precedes the locks of crypto/tls, which precede
	// mutex: no method of a TLS connection may be called with mutex held.
	writeMutex sync.Mutex

	mutex    sync.Mutex
	readable sync.Cond
	writable sync.Cond
	// current is never nil. It changes only in an open session.
	current      *connection
	reattachment reattachment
	// failover is nil unless Options.Failover is set.
	failover *failover
	removals removalKnowledge

	isOpened, canReattach bool
	isWriteClosed         bool // by CloseWrite or Close
	isClosed              bool // by Close or Abort
	// isCloseDue is set once the gateway may learn that the application reads nothing more.
	isCloseDue bool
	// isEnding is set by the first call of endSession, and hasEnded once that has told the gateway.
	isEnding, hasEnded bool
	// isGuestClosed is the last answer to a GuestProbe frame.
	isGuestClosed, isGuestProbePending bool
	// activityCount is the number of heartbeat datagrams until the session is idle. Stream data or a
	// FIN in either direction sets it, and a Heartbeat frame clears it.
	activityCount   uint8
	heartbeatSource heartbeatSource
	// gatewayTimeoutMillis is the ClientTimeoutMs of the last Opened or Attached frame.
	gatewayTimeoutMillis uint32
	// The first witnessGatewayCount of gatewayWitnesses are gateways, and the others control nodes.
	witnessGatewayCount int
	gatewayWitnesses    unique.Handle[string]
	failure             *Error // nil after an orderly end
	// These are values of readClock. suspectedAt is 0, or the time of the last Suspected frame that the monitor was told of.
	heardAt, suspectedAt, nextGuestProbe, endedAt time.Duration

	// pausedFor is the time for which the gateway reported a paused VM before Opened, up to pausedAt.
	pausedFor, pausedAt time.Duration
	// earlyData holds the bytes in Open, unless the gateway has discarded them, until Dial returns.
	earlyData []byte

	download     stream.Receiver
	received     byteQueue
	readDeadline deadline

	upload        stream.Sender
	writeDeadline deadline
}

func newConn(socket net.Conn, tlsConfig *tls.Config, monitor *monitor, info Info) *Conn {
	conn := &Conn{monitor: monitor, info: info, done: make(chan struct{})}
	conn.holder.Store(&holder{name: info.Gateway, incarnation: info.Incarnation, endpoint: info.GatewayEndpoint})
	conn.readable.L, conn.writable.L = &conn.mutex, &conn.mutex
	if monitor.options.Failover {
		conn.failover = &failover{}
	}
	conn.current = newConnection(conn, socket, tlsConfig, stateReady)
	return conn
}

func (conn *Conn) getConnection() *connection {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	return conn.current
}

// Info identifies the session.
func (conn *Conn) Info() Info {
	info, holder := conn.info, conn.holder.Load()
	info.Gateway, info.Incarnation, info.GatewayEndpoint = holder.name, holder.incarnation, holder.endpoint
	return info
}

func (conn *Conn) getGatewayName() string { return conn.holder.Load().name }

// LocalAddr returns the local address of the present connection to the gateway.
func (conn *Conn) LocalAddr() net.Addr { return conn.getConnection().transport.LocalAddr() }

// RemoteAddr returns the address of the gateway, or of the proxy in front of it.
func (conn *Conn) RemoteAddr() net.Addr { return conn.getConnection().transport.RemoteAddr() }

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
		conn.sendClose()
	}
	conn.writeMutex.Unlock()
	return true
}

// Abort resets the session at once. Bytes that the guest has not received are lost. If the gateway
// is unreachable, the guest is reset when it returns, provided that this process still runs.
func (conn *Conn) Abort() {
	conn.markClosed()
	conn.abortSession("aborted by the client")
}

// abortSession returns when the session has ended, for this or any other reason.
func (conn *Conn) abortSession(message string) {
	conn.endSession(&Error{Code: CodeConnectionReset, Message: message}, endByAbort)
	<-conn.done
}

// AbortAfterWrites resets the session after the bytes written so far. It returns once the gateway has them, or the
// session has failed. The gateway delivers them, also after a pause, unless the guest stops taking them.
// After CloseWrite the stream is complete, so this is Close without its timeout.
func (conn *Conn) AbortAfterWrites() {
	if conn.markClosed() {
		conn.writeMutex.Lock()
		conn.sendClose()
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
	conn.current.updateSocketDeadline()
	return true
}

// isIdle reports whether no caller is known to wait for the gateway. It requires the mutex.
func (conn *Conn) isIdle() bool {
	return conn.isOpened && conn.activityCount == 0 && !conn.isClosed && !conn.download.HasFin() && conn.upload.Credit() > 0
}

// endMode says how much a session does to tell its gateway of its end.
type endMode uint8

const (
	// endByFailure sends End once. A gateway with a verdict may still relay on the losing side of a partition.
	endByFailure endMode = iota
	// endByResult sends End as the confirmation of the gateway's result, and repeats it on a new connection if the gateway has asked for that.
	endByResult
	// endByAbort repeats End until it is confirmed, so that the gateway resets the guest.
	endByAbort
	// endByDialTimeout is endByAbort for a DialEarly, whose process may exit next. Client.Close waits for it.
	endByDialTimeout
)

// endSession completes failure, which is nil for an orderly end, with the session's identity. Only the first call has an effect.
func (conn *Conn) endSession(failure *Error, mode endMode) {
	conn.mutex.Lock()
	if conn.isEnding {
		conn.mutex.Unlock()
		return
	}
	conn.isEnding = true
	c, state, canReattach := conn.current, conn.reattachment, conn.canReattach
	// The Opened frame of an aborted dial may be on its way.
	mayHold := canReattach || ((mode == endByAbort || mode == endByDialTimeout) && !conn.isOpened && conn.heardAt != 0)
	sendsEnd := mayHold && c.state != stateLost
	needsConfirmation := mayHold && mode != endByFailure && !c.end.isComplete()
	if needsConfirmation {
		c.end.changed = make(chan struct{}, 1)
	}
	conn.reattachment.unanswered.closeConnections()
	conn.writable.Broadcast()
	conn.mutex.Unlock()

	// The process may exit as soon as it sees the result, and the gateway would then wait for it to reattach.
	isSent := sendsEnd && c.sendEnd()
	if (isSent && canReattach && mode != endByFailure) || failure == nil {
		c.enableOrderlyClose()
	}
	if needsConfirmation {
		c.confirmEnd(isSent, mode)
	}
	conn.publishResult(failure)
	if state.cancel != nil {
		state.cancel()
	}
	conn.takePreparation().discard()
	if state.previous != nil {
		state.previous.transport.Close()
	}
	if !needsConfirmation {
		c.transport.Close()
	}
	close(conn.done)
}

func (conn *Conn) publishResult(failure *Error) {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if failure != nil {
		holder := conn.holder.Load()
		failure.SessionID, failure.Gateway, failure.Incarnation = conn.info.SessionID, holder.name, holder.incarnation
		failure.Step = StepGuest
		if conn.isOpened {
			failure.Step = StepSession
		}
		if conn.isOpened && failure.Code == CodeGatewayLost {
			conn.fallback.storeTicket(holder.incarnation) // The process may exit as soon as it sees the failure.
		}
	}
	conn.hasEnded, conn.failure, conn.endedAt = true, failure, readClock()
	conn.upload.DiscardUnsent()
	conn.upload.DisableRetention()
	conn.readable.Broadcast()
	conn.writable.Broadcast()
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
	conn.current.updateSocketDeadline()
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
