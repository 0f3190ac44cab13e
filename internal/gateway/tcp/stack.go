package tcp

import (
	"hash/maphash"
	"net/netip"
	"time"

	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

// sequenceClockPeriod is the period of the clock in initial sequence numbers (RFC 9293, section 3.4.1).
const sequenceClockPeriod = 4 * time.Microsecond

// StackConfig describes the environment of a Stack.
type StackConfig struct {
	// Address is the local address of all connections.
	Address netip.Addr
	// MTU is the size of the largest IPv4 packet, in both directions.
	MTU int
	// Now returns the monotonic time of the caller's current iteration.
	Now func() time.Duration
}

// Stack holds the connections of one goroutine. It keeps their timers, and defers their output to
// Flush, so that a batch of input yields few packets.
type Stack struct {
	config StackConfig
	secret maphash.Seed
	timers *timerwheel.Wheel
	// pending holds the endpoints that may have output.
	pending []*Endpoint
}

// NewStack returns a Stack without connections.
func NewStack(config StackConfig) *Stack {
	return &Stack{config: config, secret: maphash.MakeSeed(), timers: timerwheel.New(time.Millisecond)}
}

// Connect creates a connection from localPort, which no unreleased Endpoint has. It starts paused.
func (stack *Stack) Connect(localPort uint16, remote netip.AddrPort, owner Owner) *Endpoint {
	local := netip.AddrPortFrom(stack.config.Address, localPort)
	offsets := maphash.Comparable(stack.secret, [2]netip.AddrPort{local, remote})
	e := &Endpoint{stack: stack}
	e.Open(Config{
		Local:           local,
		Remote:          remote,
		MTU:             stack.config.MTU,
		InitialSequence: uint32(offsets) + uint32(stack.config.Now()/sequenceClockPeriod),
		TimestampOffset: uint32(offsets >> 32),
	}, owner)
	return e
}

// RunTimers handles the timers that are due. The caller has read all input before.
func (stack *Stack) RunTimers() { stack.timers.Advance(stack.config.Now()) }

// GetDeadline returns the time at which RunTimers and Flush are due, or zero for never.
func (stack *Stack) GetDeadline() time.Duration { return stack.timers.GetDeadline() }

// Flush passes each Endpoint that may have output to its Scheduler.
func (stack *Stack) Flush() {
	for index, e := range stack.pending {
		stack.pending[index] = nil
		e.isPending = false
		if e.Scheduler == nil {
			e.Transmit(unlimited)
		} else {
			e.Scheduler.Submit()
		}
	}
	stack.pending = stack.pending[:0]
}

// Scheduler decides when an Endpoint sends.
type Scheduler interface {
	// Submit must lead to a call of Endpoint.Transmit, and to further ones while they report a backlog.
	Submit()
}

// Endpoint is a Conn whose clock, timers and output belong to a Stack.
type Endpoint struct {
	// Scheduler is nil for a connection that sends as soon as TCP allows.
	Scheduler Scheduler
	stack     *Stack
	// nextVisit is the time of the earliest scheduled HandleTimer, or zero.
	nextVisit time.Duration
	isPending bool
	Conn
}

func (e *Endpoint) markPending() {
	if !e.isPending {
		e.isPending = true
		e.stack.pending = append(e.stack.pending, e)
	}
}

// Transmit emits the packets that allowance permits, and schedules the connection's timers.
func (e *Endpoint) Transmit(allowance Allowance) Status {
	status := e.FlushWithin(allowance, e.stack.config.Now())
	if deadline := e.GetDeadline(); deadline != 0 && (e.nextVisit == 0 || deadline+time.Millisecond <= e.nextVisit) {
		e.nextVisit = e.stack.timers.Schedule(e, deadline)
	}
	return status
}

// HandleTimer implements timerwheel.Timer.
func (e *Endpoint) HandleTimer() {
	if now := e.stack.config.Now(); e.nextVisit != 0 && e.nextVisit <= now {
		e.nextVisit = 0
		e.RunTimers(now)
		e.markPending()
	}
}

// Input takes an IPv4 packet whose IP header, addresses and ports are checked, and which is long
// enough for a TCP header without options. It does not retain packet.
func (e *Endpoint) Input(packet []byte) {
	e.Conn.Input(packet, e.stack.config.Now())
	e.markPending()
}

// ReduceGuestMTU is Conn.ReduceGuestMTU.
func (e *Endpoint) ReduceGuestMTU(mtu int, sequence uint32) {
	e.Conn.ReduceGuestMTU(mtu, sequence)
	e.markPending()
}

// Write copies all of data into the send queue. The owner bounds the queue through OnAcknowledged.
func (e *Endpoint) Write(data []byte) {
	e.Conn.Write(data)
	e.markPending()
}

// CloseWrite sends FIN after the queued data.
func (e *Endpoint) CloseWrite() {
	e.Conn.CloseWrite()
	e.markPending()
}

// GrantWindow moves the right edge of the receive window by increment bytes.
func (e *Endpoint) GrantWindow(increment int) {
	e.Conn.GrantWindow(increment)
	e.markPending()
}

// ShrinkWindow is Conn.ShrinkWindow.
func (e *Endpoint) ShrinkWindow(decrement int) bool {
	e.markPending()
	return e.Conn.ShrinkWindow(decrement)
}

// Pause stops all output and timers. Input and Write continue to work.
func (e *Endpoint) Pause() { e.Conn.Pause(e.stack.config.Now()) }

// Resume, with or without a Pause before it, means that the path has changed and has lost what was
// in transit.
func (e *Endpoint) Resume() {
	e.Conn.Resume(e.stack.config.Now())
	e.markPending()
}

// Abort sends RST unless the connection is paused or closed, and releases it.
func (e *Endpoint) Abort() { e.Conn.Abort(e.stack.config.Now()) }
