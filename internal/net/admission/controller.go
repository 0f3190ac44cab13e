//go:build unix

// Package admission bounds the CPU time, memory and descriptors that a server spends on client
// connections, and shares them fairly among tenants.
//
// The decision falls in the accept loop, on the server name of the ClientHello, so a refusal costs
// only its system calls. A handshake holds a slot from then until the server writes its first
// flight, so a slow client holds none. The first label of the server name identifies the tenant.
// It is a hint for scheduling and authenticates nothing, so the addresses that use one hint take turns too.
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

	"golang.org/x/time/rate"
)

const (
	minRetryDelay = 100 * time.Millisecond
	// minQueueLimit keeps one slow handshake from refusing a small burst.
	minQueueLimit = 128
	// limitedBurstSize lets connections that arrive together use the rate of Config.GetRateLimit.
	limitedBurstSize = 8
	// classWithoutHello holds the connections whose ClientHello has not arrived. No tenant has this name.
	classWithoutHello = "\x00"
)

const (
	minConnectionLimit = 4096
	// connectionsPerProcessor lets each handshake at minRatePerProcessor take two seconds.
	connectionsPerProcessor = 2048
	// connectionMemory is about the most that a connection without a session holds, in bytes.
	connectionMemory = 64 << 10
)

// ComputeConnectionLimit returns the Config.MaxConnections that suits processorCount processors.
// It exceeds 4,096 only as far as the connections fit memoryBudget, which is in bytes.
func ComputeConnectionLimit(processorCount int, memoryBudget int64) int {
	return max(minConnectionLimit, int(min(int64(connectionsPerProcessor*processorCount), memoryBudget/connectionMemory)))
}

// Config holds the limits of a Controller. A zero field selects its default.
type Config struct {
	// MaxActive limits concurrent key exchanges. The default, half of GOMAXPROCS, leaves the
	// other half to established sessions.
	MaxActive int
	// MaxConnections limits the connections that are neither closed nor released. The default is 4,096.
	MaxConnections int
	// GetDescriptorBudget, if set, returns a further limit on those connections.
	GetDescriptorBudget func() int
	// MaxWait limits the wait for a slot. The default of 200 ms is below the delay after which a
	// client also tries another server.
	MaxWait time.Duration
	// HandshakeTimeout limits the wait for the ClientHello, and the rest of the handshake. The default is 5 s.
	HandshakeTimeout time.Duration
	// Classify maps a hint to its tenant. It should return "" for an unknown hint, so that
	// invented hints share one turn. If it is nil, each hint is a tenant.
	Classify func(hint string) (tenant string)
	// IsFull, if set, refuses every handshake while it returns true.
	IsFull func() bool
	// GetRateLimit, if set, returns a further limit on the handshakes per second, which the tenants
	// with a finite one share. The excess is refused as overloaded.
	GetRateLimit func(tenant string) rate.Limit
	// IsContinuation, if set, exempts a server name from IsFull and GetRateLimit, which limit new work.
	IsContinuation func(serverName string) bool
	// AnswerPlaintext, if set, sees a connection's first bytes. A result other than nil takes the
	// place of the handshake. It must not block.
	AnswerPlaintext func(input []byte, source net.Addr) []byte
	// OnRefusal, if set, is called once for each connection that is evicted or does not complete its handshake.
	OnRefusal func(Reason)
}

// Controller runs the server handshakes of one listener.
type Controller struct {
	config    Config
	tlsConfig *tls.Config
	// tenantLimiter applies GetRateLimit.
	tenantLimiter *rate.Limiter
	handle        func(*tls.Conn)
	// omitsRetryDelay is set for clients that do not know the refusal's format.
	omitsRetryDelay bool
	goroutines      sync.WaitGroup

	mutex       sync.Mutex
	connections fairQueue[*admittedConn]
	waiters     fairQueue[*admittedConn] // those that need a slot
	pacer       *pacer
	activeCount int
	slotTime    time.Duration // moving average of the time for which a slot is held
	lastRetry   time.Time     // the latest time for which a retry was scheduled
}

// New returns a Controller whose handshakes use tlsConfig.
func New(config Config, tlsConfig *tls.Config) *Controller {
	config.MaxActive = cmp.Or(config.MaxActive, max(1, runtime.GOMAXPROCS(0)/2))
	config.MaxConnections = cmp.Or(config.MaxConnections, minConnectionLimit)
	config.MaxWait = cmp.Or(config.MaxWait, 200*time.Millisecond)
	config.HandshakeTimeout = cmp.Or(config.HandshakeTimeout, 5*time.Second)
	if config.GetDescriptorBudget == nil {
		config.GetDescriptorBudget = func() int { return math.MaxInt }
	}
	if config.OnRefusal == nil {
		config.OnRefusal = func(Reason) {}
	}
	return &Controller{config: config, tlsConfig: tlsConfig, tenantLimiter: rate.NewLimiter(0, limitedBurstSize), pacer: newPacer(runtime.GOMAXPROCS(0), readProcessCPUTime)}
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
	controller.connections.push(classWithoutHello, &conn.counted)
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
	return controller.connections.remove(&conn.counted)
}

// admitConnection starts the handshake of a connection whose first record has arrived, queues it
// or refuses it. It does not block.
func (controller *Controller) admitConnection(conn *admittedConn) {
	if conn.answerPlaintext() {
		return
	}
	serverName := parseServerName(conn.hello)
	isNew := controller.config.IsContinuation == nil || !controller.config.IsContinuation(serverName)
	if isNew && controller.config.IsFull != nil && controller.config.IsFull() {
		conn.sendRefusal(ReasonFull)
		return
	}
	tenant := parseHint(serverName)
	if controller.config.Classify != nil {
		tenant = controller.config.Classify(tenant)
	}
	if isNew && controller.config.GetRateLimit != nil && !AllowAtRate(controller.tenantLimiter, controller.config.GetRateLimit(tenant)) {
		conn.sendRefusal(ReasonOverloaded)
		return
	}
	if excess := controller.requestSlot(conn, tenant, controller.getConnectionLimit()); excess != nil {
		excess.refuseSlot(ReasonQueueFull)
	}
}

// requestSlot returns the connection, if any, for which the queue has no room.
func (controller *Controller) requestSlot(conn *admittedConn, tenant string, connectionLimit int) (excess *admittedConn) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	if isEvicted := !controller.connections.remove(&conn.counted); isEvicted {
		conn.reportNoSlot()
		return nil
	}
	conn.tenant = tenant
	controller.connections.push(tenant, &conn.counted)
	if controller.activeCount < controller.config.MaxActive {
		controller.activeCount++
		controller.startHandshake(conn)
		return nil
	}
	controller.waiters.push(tenant, &conn.waiting)
	// A waiter that would time out is better refused at once. Half of the connections remain for
	// handshakes in progress, and for reading the hints of other tenants.
	servedInTime := int(controller.config.MaxWait * 3 / 4 / max(controller.getHandshakeInterval(), 1))
	if controller.waiters.length > min(max(servedInTime, minQueueLimit), connectionLimit/2) {
		if excess = controller.waiters.popNewestOfLargest(); excess == conn {
			return excess
		}
		excess.stopWaiting()
	}
	conn.waitTimer = time.AfterFunc(controller.config.MaxWait, func() {
		controller.mutex.Lock()
		isWaiting := controller.waiters.remove(&conn.waiting)
		controller.mutex.Unlock()
		if isWaiting {
			conn.refuseSlot(ReasonQueueTimeout)
		}
	})
	return excess
}

// stopWaiting requires the controller's mutex.
func (conn *admittedConn) stopWaiting() {
	conn.waitTimer.Stop()
	conn.waitTimer = nil
}

// startHandshake passes a slot to conn. It requires the mutex.
func (controller *Controller) startHandshake(conn *admittedConn) {
	conn.slotStart = time.Now()
	delay, hasBacklog := controller.pacer.reserveHandshake(conn.slotStart), controller.waiters.length > 0
	controller.goroutines.Go(func() {
		time.Sleep(delay)
		if hasBacklog {
			// Runnable goroutines go first. Otherwise the backlog would move to the scheduler's run
			// queue, which has no bound and no fairness among tenants.
			runtime.Gosched()
		}
		if conn.slotResult != nil {
			conn.slotResult <- true
			return
		}
		conn.runHandshake()
	})
}

func (controller *Controller) releaseSlot(heldFor time.Duration) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	controller.slotTime += (heldFor - controller.slotTime) / 64
	if controller.waiters.length == 0 {
		controller.activeCount--
		return
	}
	next := controller.waiters.popNext()
	next.stopWaiting()
	controller.startHandshake(next)
}

// getHandshakeInterval returns the time between two handshakes at full load. It requires the mutex.
func (controller *Controller) getHandshakeInterval() time.Duration {
	return controller.slotTime / time.Duration(controller.config.MaxActive)
}

// scheduleRetry returns the retry delay for a refusal at now. Successive refusals are spaced by
// the time of one handshake, so that the refused clients return at the rate of the server.
func (controller *Controller) scheduleRetry(now time.Time) time.Duration {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	delay := min(max(controller.lastRetry.Sub(now)+controller.getHandshakeInterval(), minRetryDelay), maxRetryDelay)
	controller.lastRetry = now.Add(delay)
	return delay
}
