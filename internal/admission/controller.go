// Package admission bounds the CPU time, memory and descriptors that a server spends on client
// connections, and shares them fairly among tenants.
//
// The decision falls after crypto/tls has parsed the ClientHello and before any key exchange or
// signature. A handshake holds a slot only from then until the server writes its first flight, so
// a slow client holds none. The first label of the server name identifies the tenant. It is a
// hint for scheduling and authenticates nothing.
//
// A connection counts against the connection limit until it is closed or released. Beyond the
// limit, a new connection evicts the oldest one of the tenant that has the most.
package admission

import (
	"cmp"
	"crypto/tls"
	"math"
	"net"
	"runtime"
	"sync"
	"time"
)

const (
	minRetryDelay = 100 * time.Millisecond
	// classWithoutHello holds the connections whose ClientHello has not arrived. No tenant has this name.
	classWithoutHello = "\x00"
)

// Config holds the limits of a Controller. A zero field selects its default.
type Config struct {
	// MaxActive limits concurrent key exchanges. The default, half of GOMAXPROCS, leaves the
	// other half to established sessions.
	MaxActive int
	// MaxConnections limits the connections that are neither closed nor released. The default is 4096.
	MaxConnections int
	// GetDescriptorBudget, if set, returns a further limit on those connections.
	GetDescriptorBudget func() int
	// MaxWait limits the wait for a slot. The default of 200 ms is below the delay after which a
	// client also tries another server.
	MaxWait time.Duration
	// HandshakeTimeout limits the whole handshake. The default is 5 s.
	HandshakeTimeout time.Duration
	// Classify maps a hint to its tenant. It should return "" for an unknown hint, so that
	// invented hints share one turn. If it is nil, each hint is a tenant.
	Classify func(hint string) (tenant string)
	// IsFull, if set, refuses every handshake while it returns true.
	IsFull func() bool
	// OnRefusal, if set, is called once for each connection that is evicted or does not complete its handshake.
	OnRefusal func(Reason)
}

// Controller runs server handshakes. It is safe for concurrent use.
type Controller struct {
	config          Config
	tlsConfig       *tls.Config
	hasOneProcessor bool

	mutex       sync.Mutex
	connections fairQueue[*admittedConn]
	// waiters holds the handshakes that need a slot. Each receives "" for a slot, or the reason for a refusal.
	waiters     fairQueue[chan Reason]
	activeCount int
	slotTime    time.Duration // moving average of the time for which a slot is held
	lastRetry   time.Time     // the latest time for which a retry was scheduled
}

// New returns a Controller whose handshakes use tlsConfig, which must not set GetConfigForClient.
func New(config Config, tlsConfig *tls.Config) *Controller {
	config.MaxActive = cmp.Or(config.MaxActive, max(1, runtime.GOMAXPROCS(0)/2))
	config.MaxConnections = cmp.Or(config.MaxConnections, 4096)
	config.MaxWait = cmp.Or(config.MaxWait, 200*time.Millisecond)
	config.HandshakeTimeout = cmp.Or(config.HandshakeTimeout, 5*time.Second)
	if config.GetDescriptorBudget == nil {
		config.GetDescriptorBudget = func() int { return math.MaxInt }
	}
	if config.OnRefusal == nil {
		config.OnRefusal = func(Reason) {}
	}
	controller := &Controller{config: config, tlsConfig: tlsConfig.Clone(), hasOneProcessor: runtime.GOMAXPROCS(0) == 1}
	controller.tlsConfig.GetConfigForClient = controller.admitHello
	return controller
}

func (controller *Controller) getConnectionLimit() int {
	return max(1, min(controller.config.MaxConnections, controller.config.GetDescriptorBudget()))
}

// addConnection counts conn, after it has closed other connections to stay within the limit.
func (controller *Controller) addConnection(conn *admittedConn) {
	for range controller.evictConnections(controller.getConnectionLimit() - 1) {
		controller.config.OnRefusal(ReasonEvicted)
	}
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	controller.connections.push(classWithoutHello, &conn.entry)
}

// evictConnections closes all but remainingCount connections, and returns the number that it closed.
func (controller *Controller) evictConnections(remainingCount int) int {
	var evicted []*admittedConn
	controller.mutex.Lock()
	for controller.connections.length > remainingCount {
		evicted = append(evicted, controller.connections.popOldestOfLargest())
	}
	controller.mutex.Unlock()
	for _, conn := range evicted {
		conn.Conn.Close()
	}
	return len(evicted)
}

// removeConnection reports whether conn was still counted.
func (controller *Controller) removeConnection(conn *admittedConn) bool {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	return controller.connections.remove(&conn.entry)
}

// assignTenant reports whether conn is still counted.
func (controller *Controller) assignTenant(conn *admittedConn, tenant string) bool {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	isCounted := controller.connections.remove(&conn.entry)
	if isCounted {
		controller.connections.push(tenant, &conn.entry)
	}
	return isCounted
}

func (controller *Controller) admitHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	conn := hello.Conn.(*admittedConn)
	if controller.config.IsFull != nil && controller.config.IsFull() {
		return nil, conn.refuse(ReasonFull)
	}
	tenant := parseHint(hello.ServerName)
	if controller.config.Classify != nil {
		tenant = controller.config.Classify(tenant)
	}
	if !controller.assignTenant(conn, tenant) {
		return nil, net.ErrClosed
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
	// The other connections remain for handshakes in progress, and for reading the hints of other tenants.
	maxWaiterCount := controller.getConnectionLimit() / 2
	controller.mutex.Lock()
	if controller.activeCount < controller.config.MaxActive {
		controller.activeCount++
		controller.mutex.Unlock()
		return ""
	}
	waiter := &entry[chan Reason]{value: make(chan Reason, 1)}
	controller.waiters.push(tenant, waiter)
	if controller.waiters.length > maxWaiterCount {
		controller.waiters.popNewestOfLargest() <- ReasonQueueFull
	}
	controller.mutex.Unlock()

	timer := time.AfterFunc(controller.config.MaxWait, func() {
		controller.mutex.Lock()
		defer controller.mutex.Unlock()
		if controller.waiters.remove(waiter) {
			waiter.value <- ReasonQueueTimeout
		}
	})
	defer timer.Stop()
	return <-waiter.value
}

func (controller *Controller) releaseSlot(heldFor time.Duration) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	controller.slotTime += (heldFor - controller.slotTime) / 16
	if controller.waiters.length == 0 {
		controller.activeCount--
		return
	}
	controller.waiters.popNext() <- ""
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
