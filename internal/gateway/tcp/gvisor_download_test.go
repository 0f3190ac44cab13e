package tcp_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/faketime"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	gvisortcp "gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
)

const (
	downloadWindow = 256 << 10
	// listenBacklog is that of gonet.ListenTCP.
	listenBacklog = 4096
	// downloadStep is the resolution of a download's clock.
	downloadStep = time.Millisecond
	// descheduledTime is the duration of each injected scheduling delay.
	descheduledTime = 30 * time.Millisecond
)

// guestClock is a manual clock that can inject scheduling delays between two of the guest's readings.
type guestClock struct {
	*faketime.ManualClock
	// deschedulingPeriod, unless it is 0, is the number of readings for each delay.
	deschedulingPeriod, readingCount, delayCount atomic.Int64
}

func (clock *guestClock) NowMonotonic() tcpip.MonotonicTime {
	if count, period := clock.readingCount.Add(1), clock.deschedulingPeriod.Load(); period > 0 && count%period == 0 {
		clock.delayCount.Add(1)
	}
	return tcpip.MonotonicTime{}.Add(clock.getTime())
}

// getTime adds a nanosecond for each reading, because gVisor takes segments with equal transmit times for reordered.
func (clock *guestClock) getTime() time.Duration {
	return clock.Now().Sub(time.Unix(0, 0)) + time.Duration(clock.readingCount.Load()) + time.Duration(clock.delayCount.Load())*descheduledTime
}

// delayedPacket is a packet in a download's path.
type delayedPacket struct {
	direction int
	data      []byte
	dueAt     time.Duration
}

// download is an endless reply of a gVisor guest with its default loss detection, which is RACK.
// Both ends use a simulated clock and run in turn, so the machine's load changes no duration.
type download struct {
	*driver
	// delay applies in each direction, with a uniform addition of up to jitter.
	delay, jitter time.Duration
	// isCut drops the guest's packets. isLastBeforeCut, if set, selects the packet after which that begins.
	isCut           bool
	isLastBeforeCut func(packet []byte) bool
	inTransit       []delayedPacket
	grantedSize     int

	clock            *guestClock
	guest            *stack.Stack
	link             *channel.Endpoint
	listener, socket tcpip.Endpoint
	source           *rand.ChaCha8
	// unwritten is the rest of the application's current write.
	unwritten []byte
}

func startDownload(t *testing.T, delay time.Duration) *download {
	d := &download{
		driver: &driver{t: t, random: rand.New(rand.NewPCG(1, 2))}, delay: delay, grantedSize: tcp.InitialWindow,
		clock: &guestClock{ManualClock: faketime.NewManualClock()}, source: rand.NewChaCha8([32]byte{}),
	}
	d.clock.Advance(time.Second)
	d.now = d.clock.getTime()
	d.guest, d.link = newGVisorStack(t, d.clock)
	var err tcpip.Error
	d.listener, err = d.guest.NewEndpoint(gvisortcp.ProtocolNumber, ipv4.ProtocolNumber, &waiter.Queue{})
	d.requireSuccess(err)
	d.requireSuccess(d.listener.Bind(tcpip.FullAddress{Port: guestEndpoint.Port()}))
	d.requireSuccess(d.listener.Listen(listenBacklog))
	d.connect(guestEndpoint.Port())
	t.Cleanup(func() {
		expected := make([]byte, len(d.received))
		if _, _ = rand.NewChaCha8([32]byte{}).Read(expected); !bytes.Equal(d.received, expected) {
			t.Errorf("the %d received bytes differ from the guest's", len(d.received))
		}
	})
	return d
}

// requireSuccess accepts an operation that would block.
func (d *download) requireSuccess(err tcpip.Error) {
	d.t.Helper()
	if _, wouldBlock := err.(*tcpip.ErrWouldBlock); err != nil && !wouldBlock {
		d.t.Fatal(err)
	}
}

func (d *download) sendPacket(direction int, data []byte) {
	if direction == toGuest || !d.isCut {
		dueAt := d.now + d.delay + time.Duration(d.random.Int64N(int64(d.jitter)+1))
		d.inTransit = append(d.inTransit, delayedPacket{direction, data, dueAt})
	}
	if direction != toGuest && d.isLastBeforeCut != nil && d.isLastBeforeCut(data) {
		d.isCut, d.isLastBeforeCut = true, nil
	}
}

func (d *download) deliverPackets() {
	slices.SortStableFunc(d.inTransit, func(a, b delayedPacket) int { return int(a.dueAt - b.dueAt) })
	for len(d.inTransit) > 0 && d.inTransit[0].dueAt <= d.now {
		due := d.inTransit[0]
		if d.inTransit = d.inTransit[1:]; due.direction == toGuest {
			injectPacket(d.link, due.data)
			d.guest.Pause() // It returns when the guest's goroutines have processed the packet.
			d.guest.TransportProtocolInstance(gvisortcp.ProtocolNumber).Resume()
		} else {
			d.conn.Input(due.data)
			d.runGateway()
		}
	}
}

func (d *download) runGateway() {
	if d.isConnected {
		d.conn.GrantWindow(len(d.received) + downloadWindow - d.grantedSize)
		d.grantedSize = len(d.received) + downloadWindow
	}
	d.stack.RunTimers()
	d.stack.Flush()
	for _, data := range d.outgoing {
		d.sendPacket(toGuest, data)
	}
	d.outgoing = nil
}

// runApplication accepts the connection, and fills its send buffer in writes of 64 KiB.
func (d *download) runApplication() {
	var err tcpip.Error
	if d.socket == nil {
		d.socket, _, err = d.listener.Accept(nil)
	}
	for err == nil {
		if len(d.unwritten) == 0 {
			d.unwritten = make([]byte, 64<<10)
			_, _ = d.source.Read(d.unwritten)
		}
		var count int64
		count, err = d.socket.Write(bytes.NewReader(d.unwritten), tcpip.WriteOptions{})
		d.unwritten = d.unwritten[count:]
	}
	d.requireSuccess(err)
}

// receiveBytes returns the simulated time until size more bytes have arrived, or timeout.
func (d *download) receiveBytes(size int, timeout time.Duration) time.Duration {
	start, endSize := d.now, len(d.received)+size
	for len(d.received) < endSize && d.now-start < timeout {
		d.clock.Advance(downloadStep)
		d.now = d.clock.getTime()
		d.deliverPackets()
		d.runGateway()
		d.runApplication()
		for packet := d.link.Read(); packet != nil; packet = d.link.Read() {
			d.sendPacket(1-toGuest, packet.ToView().ToSlice())
			packet.DecRef()
		}
	}
	return min(d.now-start, timeout)
}
