package tcp_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

const (
	testTimeout = 3 * time.Minute
	// maxIdleStep is the longest wait of runUntil on a machine with a free CPU.
	maxIdleStep = 2 * time.Millisecond
)

// impairment holds the fractions of packets that are affected, in each direction.
type impairment struct{ loss, duplication, reordering float64 }

// driver plays the event loop for one connection. It implements tcp.Owner.
type driver struct {
	t          *testing.T
	random     *rand.Rand
	impairment impairment
	peer       peer
	stack      *tcp.Stack
	conn       *tcp.Endpoint
	// now is the connection's clock. It has last advanced at the real time advancedAt.
	now        time.Duration
	advancedAt time.Time
	// incoming holds packets of the guest that precede the peer's next one.
	incoming, outgoing [][]byte
	// reordered holds the packets that follow the next one: toward the guest, and from it.
	reordered [2][][]byte
	// filter may modify each packet of either direction, and reports whether to pass it on.
	filter  func(direction int, data []byte) bool
	packets packetLog

	isConnected, hasFin, isClosed bool
	closeErr                      error
	received                      []byte
	acknowledged                  int
	pacingDelay                   time.Duration
	// idleTime is the time for which both ends have waited for a timer, without the waits for a CPU.
	idleTime time.Duration
	// isIdle means that the last iteration of runUntil has read no packet.
	isIdle bool
	// hasAcceptedAgain means that the first connection of newEchoHandler was reset.
	hasAcceptedAgain atomic.Bool
}

func (d *driver) OnConnected()                      { d.isConnected = true }
func (d *driver) OnFin()                            { d.hasFin = true }
func (d *driver) OnAcknowledged(count int)          { d.acknowledged += count }
func (*driver) GetMinTimeout() time.Duration        { return 0 }
func (*driver) IsInTransit(time.Duration) bool      { return false }
func (*driver) AllowProbe() bool                    { return true }
func (d *driver) OnPacingDelay(delay time.Duration) { d.pacingDelay = max(d.pacingDelay, delay) }
func (d *driver) OnTimeout()                        {}
func (d *driver) OnClosed(err error)                { d.isClosed, d.closeErr = true, err }
func (d *driver) OnData(data []byte)                { d.received = append(d.received, data...) }

func (d *driver) ReservePacket(size int) []byte {
	if size > testMTU {
		d.t.Errorf("a packet has %d bytes, the MTU is %d", size, testMTU)
	}
	d.outgoing = append(d.outgoing, bytes.Repeat([]byte{0xA5}, size))
	return d.outgoing[len(d.outgoing)-1]
}

func (d *driver) transmit(direction int, data []byte, deliver func([]byte)) {
	isPassed := d.filter == nil || d.filter(direction, data)
	d.packets.addPacket(d.now, direction, data, isPassed)
	switch draw := d.random.Float64(); {
	case !isPassed:
		return
	case draw < d.impairment.loss:
		return
	case draw < d.impairment.loss+d.impairment.reordering:
		d.reordered[direction] = append(d.reordered[direction], data)
		return
	case draw > 1-d.impairment.duplication:
		deliver(data)
	}
	deliver(data)
	for _, late := range d.reordered[direction] {
		deliver(late)
	}
	d.reordered[direction] = nil
}

// runUntil calls isDone before each iteration.
func (d *driver) runUntil(isDone func() bool) {
	d.t.Helper()
	d.advanceClock()
	for start := time.Now(); !isDone(); d.advanceClock() {
		if time.Since(start) > testTimeout {
			d.t.Fatalf("no result after %s: %d bytes received, %d acknowledged", testTimeout, len(d.received), d.acknowledged)
		}
		// As in the event loop, no timer expires while its answer is unread.
		if !d.awaitPacket(0) {
			d.stack.RunTimers()
		}
		d.stack.Flush()
		for _, data := range d.outgoing {
			d.transmit(toGuest, data, d.peer.deliver)
		}
		d.outgoing = nil
		waitStart := time.Now()
		if d.isIdle = !d.awaitPacket(time.Millisecond); d.isIdle {
			d.idleTime += min(time.Since(waitStart), maxIdleStep)
			continue
		}
		d.advanceClock()
		data := d.incoming[0]
		if d.incoming = d.incoming[1:]; packet.Parse(data, &packet.Packet{}) == nil {
			d.transmit(1-toGuest, data, d.conn.Input)
		}
	}
}

// runFor runs for duration, and then until neither end has a packet to send or to read. So
// the packets that one step of a test causes precede its next step, also after a wait for a CPU.
func (d *driver) runFor(duration time.Duration) {
	d.t.Helper()
	d.advanceClock()
	end := d.now + duration
	d.isIdle = false
	d.runUntil(func() bool { return d.now >= end && d.isIdle && !d.awaitPacket(0) })
}

// advanceClock keeps pace with the guest's clock, which also runs between two calls of runUntil.
func (d *driver) advanceClock() {
	previous := d.advancedAt
	d.advancedAt = time.Now()
	d.now += d.advancedAt.Sub(previous)
}

// awaitPacket reports whether incoming has a packet within timeout.
func (d *driver) awaitPacket(timeout time.Duration) bool {
	return len(d.incoming) > 0 || d.readPacket(timeout)
}

// readPacket appends the peer's next packet to incoming, and reports whether there was one within timeout.
func (d *driver) readPacket(timeout time.Duration) bool {
	data := d.peer.receive(timeout)
	if data != nil {
		d.incoming = append(d.incoming, data)
	}
	return data != nil
}

// startDriver begins a connection from a new stack to port of a new peer.
func startDriver(t *testing.T, startPeer peerFactory, port uint16) *driver {
	d := &driver{t: t, random: rand.New(rand.NewPCG(1, 2)), peer: startPeer(t), now: time.Second, advancedAt: time.Now()}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the last packets:", &d.packets)
		}
	})
	d.connect(port)
	return d
}

// connect begins a connection from a new stack to port of the guest.
func (d *driver) connect(port uint16) {
	d.stack = tcp.NewStack(tcp.StackConfig{Address: gatewayAddress, MTU: testMTU, Now: func() time.Duration { return d.now }})
	d.conn = d.stack.Connect(40000, netip.AddrPortFrom(guestEndpoint.Addr(), port), d)
	d.t.Cleanup(d.conn.Release)
	d.conn.Resume()
}

// forEachPeer runs test with each peer.
func forEachPeer(t *testing.T, port uint16, test func(*testing.T, *driver)) {
	peers := map[string]peerFactory{
		"gVisor":                startGVisorPeer,
		"Linux":                 newLinuxPeerFactory(),
		"Linux without options": newLinuxPeerFactory("tcp_sack", "tcp_timestamps", "tcp_window_scaling"),
	}
	for peerName, startPeer := range peers {
		t.Run(peerName, func(t *testing.T) {
			t.Parallel()
			test(t, startDriver(t, startPeer, port))
		})
	}
}

// serve runs handle on the peer's first connection, and returns a function that waits for its result.
func (d *driver) serve(handle func(net.Conn) error) (wait func() error) {
	result := make(chan error, 1)
	go func() {
		conn, err := d.peer.listener.Accept()
		if err == nil {
			err = errors.Join(handle(conn), conn.Close())
		}
		result <- err
	}()
	return func() error {
		d.runUntil(func() bool { return len(result) > 0 })
		return <-result
	}
}

func echo(conn net.Conn) error {
	_, err := io.Copy(conn, conn)
	return err
}

// newEchoHandler is echo for a server that accepts again. After 2 s without an answer, the gateway resets
// its handshake and repeats it, so the first connection may then be reset before its first byte.
func (d *driver) newEchoHandler() func(net.Conn) error {
	start := time.Now()
	return func(first net.Conn) error {
		firstByte := make([]byte, 1)
		_, err := io.ReadFull(first, firstByte)
		if err == nil {
			_, err = first.Write(firstByte)
			return errors.Join(err, echo(first))
		}
		// gVisor's error has Linux's text, but wraps no errno.
		if !strings.HasSuffix(err.Error(), unix.ECONNRESET.Error()) || time.Since(start) < 2*time.Second {
			return err
		}
		d.hasAcceptedAgain.Store(true)
		second, err := d.peer.listener.Accept()
		if err != nil {
			return err
		}
		return errors.Join(echo(second), second.Close())
	}
}

// exchangeEcho sends size bytes and half-closes. It calls step in each iteration, and grants a window while that returns true.
func (d *driver) exchangeEcho(size int, step func() bool) {
	d.t.Helper()
	sent := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	wait, written, granted := d.serve(d.newEchoHandler()), 0, 0
	d.runUntil(func() bool { return d.isConnected })
	d.runUntil(func() bool {
		if count := min(size-written, 1+d.random.IntN(30000)); count > 0 && written-d.acknowledged < 256<<10 {
			d.conn.Write(sent[written:][:count])
			if written += count; written == size {
				d.conn.CloseWrite()
			}
		}
		if len(d.received) > granted+tcp.InitialWindow {
			d.t.Fatalf("%d bytes were delivered with a window that ends at %d", len(d.received), granted+tcp.InitialWindow)
		}
		if step() && len(d.received)-granted >= tcp.InitialWindow/4 {
			d.conn.GrantWindow(len(d.received) - granted)
			granted = len(d.received)
		}
		return d.isClosed
	})
	if err := errors.Join(d.closeErr, wait()); err != nil || !d.hasFin || d.acknowledged != size || !bytes.Equal(d.received, sent) {
		d.t.Errorf("error %v, FIN %t; of %d bytes, %d were acknowledged and %d echoed", err, d.hasFin, size, d.acknowledged, len(d.received))
	}
}

func TestEchoOverImpairedPath(t *testing.T) {
	t.Parallel()
	forEachPeer(t, guestEndpoint.Port(), func(_ *testing.T, d *driver) {
		d.impairment = impairment{loss: 0.01, duplication: 0.02, reordering: 0.02}
		d.exchangeEcho(1<<20, func() bool { return true })
	})
}

// It saturates the CPUs, so it precedes the parallel tests, whose Linux guests have real timers.
func TestEchoThroughZeroWindows(t *testing.T) {
	forEachPeer(t, guestEndpoint.Port(), func(_ *testing.T, d *driver) {
		d.exchangeEcho(10<<20, func() bool { return d.now > 3*time.Second })
	})
}

func TestEchoThroughPauses(t *testing.T) {
	t.Parallel()
	forEachPeer(t, guestEndpoint.Port(), func(t *testing.T, d *driver) {
		nextPause := 100_000
		d.exchangeEcho(1<<20, func() bool {
			if len(d.received) >= nextPause {
				nextPause += 200_000
				d.stack.Flush()
				d.outgoing = nil
				d.conn.Pause()
				resumeAt := d.now + 100*time.Millisecond
				d.runUntil(func() bool {
					if d.stack.Flush(); len(d.outgoing) > 0 {
						t.Fatal("a paused connection sent a packet")
					}
					return d.now >= resumeAt
				})
				d.conn.Resume()
				if d.stack.Flush(); len(d.outgoing) == 0 {
					t.Fatal("a resumed connection sent nothing")
				}
			}
			return true
		})
	})
}

func TestClosedPortRefuses(t *testing.T) {
	t.Parallel()
	forEachPeer(t, 8, func(t *testing.T, d *driver) {
		d.runUntil(func() bool { return d.isClosed })
		if !errors.Is(d.closeErr, tcp.ErrRefused) || d.isConnected {
			t.Errorf("error %v, connected %t", d.closeErr, d.isConnected)
		}
	})
}

func TestAbortResetsTheGuest(t *testing.T) {
	t.Parallel()
	forEachPeer(t, guestEndpoint.Port(), func(t *testing.T, d *driver) {
		wait := d.serve(echo)
		d.runUntil(func() bool { return d.isConnected })
		d.conn.Write([]byte("x"))
		d.runUntil(func() bool { return len(d.received) == 1 })
		d.conn.Abort()
		if err := wait(); err == nil {
			t.Error("the guest read a clean end of stream")
		}
	})
}

func TestGuestResetIsNotAnEndOfStream(t *testing.T) {
	t.Parallel()
	forEachPeer(t, guestEndpoint.Port(), func(t *testing.T, d *driver) {
		// A close with unread data sends RST.
		wait := d.serve(func(conn net.Conn) error { _, err := conn.Read(make([]byte, 1)); return err })
		d.runUntil(func() bool { return d.isConnected })
		d.conn.Write([]byte("xy"))
		d.runUntil(func() bool { return d.isClosed })
		if err := wait(); err != nil || !errors.Is(d.closeErr, tcp.ErrReset) || d.hasFin {
			t.Errorf("guest's error %v, close error %v, FIN %t", err, d.closeErr, d.hasFin)
		}
	})
}

func TestHalfClosedGuestReadsLateDataOnce(t *testing.T) {
	t.Parallel()
	for _, late := range []string{"", "late"} {
		forEachPeer(t, guestEndpoint.Port(), func(t *testing.T, d *driver) {
			var received []byte
			wait := d.serve(func(conn net.Conn) (err error) {
				if err = conn.(interface{ CloseWrite() error }).CloseWrite(); err == nil {
					received, err = io.ReadAll(conn)
				}
				return err
			})
			d.runUntil(func() bool { return d.hasFin })
			d.now += time.Minute
			d.conn.Write([]byte(late))
			d.conn.CloseWrite()
			d.runUntil(func() bool { return d.isClosed })
			if err := errors.Join(wait(), d.closeErr); err != nil || string(received) != late {
				t.Errorf("the guest read %q with the error %v, expected %q", received, err, late)
			}
		})
	}
}
