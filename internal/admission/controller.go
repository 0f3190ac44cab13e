// Package admission bounds the CPU time, memory and descriptors that a server spends on TLS
// handshakes, and shares them fairly among tenants.
//
// The decision falls after crypto/tls has parsed the ClientHello and before any key exchange or
// signature. A handshake holds a slot only from then until the server writes its first flight, so
// a slow client holds none. The first label of the server name identifies the tenant. It is a
// hint for scheduling and authenticates nothing.
package admission

import (
	"cmp"
	"container/list"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"time"
)

const (
	// minEvictionAge protects a handshake that is merely slow from eviction by a new connection.
	minEvictionAge = time.Second
	minRetryDelay  = 100 * time.Millisecond
)

// Config holds the limits of a Controller. A zero field selects its default.
type Config struct {
	// MaxActive limits concurrent key exchanges. The default, half of GOMAXPROCS, leaves the
	// other half to established sessions.
	MaxActive int
	// MaxPending limits the connections whose handshake has not ended. The default is 2048.
	MaxPending int
	// MaxWait limits the wait for a slot. The default of 200 ms is below the delay after which a
	// client also tries another server.
	MaxWait time.Duration
	// HandshakeTimeout limits the whole handshake. The default is 10 s.
	HandshakeTimeout time.Duration
	// Classify maps a hint to its tenant. It should return "" for an unknown hint, so that
	// invented hints share one turn. If it is nil, each hint is a tenant.
	Classify func(hint string) (tenant string)
	// IsFull, if set, refuses every handshake while it returns true.
	IsFull func() bool
	// OnRefusal, if set, is called once for each connection that does not complete its handshake.
	OnRefusal func(Reason)
}

// Controller runs server handshakes. It is safe for concurrent use and owns no goroutine.
type Controller struct {
	config          Config
	tlsConfig       *tls.Config
	hasOneProcessor bool

	mutex       sync.Mutex
	pending     list.List // *handshakeConn, oldest first
	queue       fairQueue
	activeCount int
	slotTime    time.Duration // moving average of the time for which a slot is held
	lastRetry   time.Time     // the latest time for which a retry was scheduled
}

// New returns a Controller whose handshakes use tlsConfig, which must not set GetConfigForClient.
func New(config Config, tlsConfig *tls.Config) *Controller {
	config.MaxActive = cmp.Or(config.MaxActive, max(1, runtime.GOMAXPROCS(0)/2))
	config.MaxPending = cmp.Or(config.MaxPending, 2048)
	config.MaxWait = cmp.Or(config.MaxWait, 200*time.Millisecond)
	config.HandshakeTimeout = cmp.Or(config.HandshakeTimeout, 10*time.Second)
	controller := &Controller{config: config, tlsConfig: tlsConfig.Clone(), hasOneProcessor: runtime.GOMAXPROCS(0) == 1, queue: fairQueue{classes: map[string]*class{}}}
	controller.tlsConfig.GetConfigForClient = controller.admitHello
	return controller
}

// handshakeConn releases the handshake's slot at the server's first write.
type handshakeConn struct {
	net.Conn
	controller *Controller
	acceptedAt time.Time
	element    *list.Element // guarded by the controller's mutex; nil after an eviction

	// Only the handshake's goroutine writes these, and only before the handshake ends.
	slotStart time.Time
	refusal   Reason
}

func (conn *handshakeConn) Write(data []byte) (int, error) {
	conn.releaseSlot()
	if conn.refusal != "" {
		// crypto/tls follows a refusal with an alert, which would only cost a packet.
		return 0, net.ErrClosed
	}
	return conn.Conn.Write(data)
}

func (conn *handshakeConn) releaseSlot() {
	if !conn.slotStart.IsZero() {
		conn.controller.releaseSlot(time.Since(conn.slotStart))
		conn.slotStart = time.Time{}
	}
}

func (conn *handshakeConn) refuse(reason Reason) error {
	conn.refusal = reason
	_, err := conn.Conn.Write(encodeRefusal(conn.controller.scheduleRetry(time.Now())))
	return errors.Join(fmt.Errorf("refused: %s", reason), err)
}

// Unwrap returns the connection on which Handshake created conn.
func Unwrap(conn *tls.Conn) net.Conn { return conn.NetConn().(*handshakeConn).Conn }

// Handshake runs the server's handshake on conn, or refuses it. It closes conn on failure, and
// leaves it without a deadline on success.
func (controller *Controller) Handshake(conn net.Conn) (*tls.Conn, error) {
	wrapper := &handshakeConn{Conn: conn, controller: controller, acceptedAt: time.Now()}
	server, reason, err := controller.runHandshake(wrapper)
	if err == nil {
		return server, nil
	}
	if controller.config.OnRefusal != nil {
		controller.config.OnRefusal(reason)
	}
	conn.Close()
	return nil, fmt.Errorf("TLS handshake with %s: %w", conn.RemoteAddr(), err)
}

func (controller *Controller) runHandshake(conn *handshakeConn) (*tls.Conn, Reason, error) {
	if err := conn.SetDeadline(conn.acceptedAt.Add(controller.config.HandshakeTimeout)); err != nil {
		return nil, ReasonHandshakeFailed, err
	}
	if !controller.addPending(conn) {
		return nil, ReasonPendingLimit, conn.refuse(ReasonPendingLimit)
	}
	server := tls.Server(conn, controller.tlsConfig)
	err := server.Handshake()
	conn.releaseSlot()
	switch evicted := !controller.removePending(conn); {
	case evicted:
		return nil, ReasonEvicted, errors.New("evicted by a newer connection")
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, ReasonHandshakeTimeout, err
	case err != nil:
		return nil, cmp.Or(conn.refusal, ReasonHandshakeFailed), err
	}
	return server, ReasonHandshakeFailed, conn.SetDeadline(time.Time{})
}

// addPending reports whether conn fits within MaxPending, if necessary by evicting the oldest.
func (controller *Controller) addPending(conn *handshakeConn) bool {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	if controller.pending.Len() >= controller.config.MaxPending {
		oldest := controller.pending.Front().Value.(*handshakeConn)
		if conn.acceptedAt.Sub(oldest.acceptedAt) < minEvictionAge {
			return false
		}
		controller.pending.Remove(oldest.element)
		oldest.element = nil
		// An error means that the connection is already closed, which ends its handshake too.
		_ = oldest.SetDeadline(oldest.acceptedAt)
	}
	conn.element = controller.pending.PushBack(conn)
	return true
}

// removePending reports whether conn was still pending.
func (controller *Controller) removePending(conn *handshakeConn) bool {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	if conn.element == nil {
		return false
	}
	controller.pending.Remove(conn.element)
	conn.element = nil
	return true
}

func (controller *Controller) admitHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	conn := hello.Conn.(*handshakeConn)
	if controller.config.IsFull != nil && controller.config.IsFull() {
		return nil, conn.refuse(ReasonFull)
	}
	tenant := parseHint(hello.ServerName)
	if controller.config.Classify != nil {
		tenant = controller.config.Classify(tenant)
	}
	if reason := controller.acquireSlot(tenant); reason != "" {
		return nil, conn.refuse(reason)
	}
	conn.slotStart = time.Now()
	if controller.hasOneProcessor {
		// Runnable goroutines go first. Otherwise the backlog would form in the scheduler's run
		// queue, which has no bound and no fairness among tenants.
		runtime.Gosched()
	}
	return nil, nil
}

// acquireSlot returns "" once the caller holds a slot, or the reason for a refusal.
func (controller *Controller) acquireSlot(tenant string) Reason {
	controller.mutex.Lock()
	if controller.activeCount < controller.config.MaxActive {
		controller.activeCount++
		controller.mutex.Unlock()
		return ""
	}
	entry := &waiter{decision: make(chan Reason, 1)}
	controller.queue.push(tenant, entry)
	// The other half of MaxPending stays available for reading the hints of other tenants.
	if controller.queue.length > controller.config.MaxPending/2 {
		controller.queue.popExcess().decision <- ReasonQueueFull
	}
	controller.mutex.Unlock()

	timer := time.AfterFunc(controller.config.MaxWait, func() {
		controller.mutex.Lock()
		defer controller.mutex.Unlock()
		if controller.queue.remove(entry) {
			entry.decision <- ReasonQueueTimeout
		}
	})
	defer timer.Stop()
	return <-entry.decision
}

func (controller *Controller) releaseSlot(heldFor time.Duration) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	controller.slotTime += (heldFor - controller.slotTime) / 16
	if controller.queue.length == 0 {
		controller.activeCount--
		return
	}
	controller.queue.popNext().decision <- ""
}

// scheduleRetry returns the retry delay for a refusal at now. Successive refusals are spaced by
// the time of one handshake, so that the refused clients return at the rate of the server.
func (controller *Controller) scheduleRetry(now time.Time) time.Duration {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	spacing := controller.slotTime / time.Duration(controller.config.MaxActive)
	delay := min(max(controller.lastRetry.Sub(now)+spacing, minRetryDelay), maxRetryDelay)
	controller.lastRetry = now.Add(delay)
	return delay
}
