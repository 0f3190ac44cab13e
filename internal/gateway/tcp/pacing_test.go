package tcp_test

import (
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

const (
	// windowSlack covers the rounding of a scaled window.
	windowSlack = 128
	stallLimit  = 2 * time.Second
	// toGuest is the direction of the gateway's packets in driver.filter.
	toGuest = 0
)

// useCongestionControl skips the test if the kernel lacks the named algorithm.
func (d *driver) useCongestionControl(name string) {
	raw, err := d.peer.listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		d.t.Fatal(err)
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
	if errors.Is(err, unix.ENOENT) {
		d.t.Skipf("the kernel has no congestion control %q", name)
	}
	if err := errors.Join(controlErr, err); err != nil {
		d.t.Fatal(err)
	}
}

// pausePath is the network and the host between the gateway and a guest.
type pausePath struct {
	windowScale uint8
	// start is the sequence number of the guest's first byte. The guest sends nothing beyond edge, unless that is 0.
	start seqnum.Value
	edge  int
	// lastAck is the gateway's last packet.
	lastAck []byte
	// queue holds the guest's packets while isPaused, as a TAP device does.
	isPaused             bool
	queue                [][]byte
	dropsAcks, dropsICMP bool
	// delay applies to each of the gateway's packets.
	delay time.Duration
	// exchangeDelay is added to delay after the bulk transfer, so that no later rate sample renews BBR's estimate.
	exchangeDelay time.Duration
}

func (path *pausePath) filterPacket(direction int, data []byte) bool {
	if direction == toGuest {
		time.Sleep(path.delay)
	}
	var parsed packet.Packet
	if packet.Parse(data, &parsed) != nil || parsed.TCP == nil {
		return !path.isPaused && !path.dropsICMP
	}
	switch segment := parsed.TCP; {
	case direction == toGuest && segment.Flags().Contains(header.TCPFlagSyn):
		path.windowScale = uint8(header.ParseSynOptions(segment.Options(), false).WS)
	case direction == toGuest:
		path.lastAck = append(path.lastAck[:0], data...)
		if path.edge != 0 {
			window := max(0, path.edge-int(path.start.Size(seqnum.Value(segment.AckNumber())))) >> path.windowScale
			segment.SetWindowSize(uint16(min(window, int(segment.WindowSize()))))
			parsed.WriteSegment(data, 0)
		}
	case segment.Flags().Contains(header.TCPFlagSyn):
		path.start = seqnum.Value(segment.SequenceNumber() + 1)
	case path.isPaused:
		path.queue = append(path.queue, data)
	}
	return !path.isPaused && (direction != toGuest || !path.dropsAcks)
}

// pacingCase describes a pause that delays the ACK for segmentCount segments.
type pacingCase struct {
	name, algorithm string
	segmentCount    int
	pause           time.Duration
	// idleTime, if not 0, separates the resume from the guest's next write.
	idleTime time.Duration
	// freezeTime, if not 0, delays one earlier ACK, which lengthens the guest's timeouts.
	freezeTime time.Duration
	// secondPause, if not 0, begins as soon as the guest has a small window.
	secondPause time.Duration
	// previousDelay is that of the path before the pause, which then also loses the last ACK.
	previousDelay time.Duration
	// smallSegmentDelay passes before the gateway reads each segment of the small window, as if it had no CPU.
	smallSegmentDelay time.Duration
	// isPauseUnknown and isQueueLate mean that the gateway learns of the pause, or gets the guest's queue, after the resume.
	isPauseUnknown, isQueueLate bool
	// isQueueLost means a cut. With hasHostCopy, the guest's last packet survives it, and the guest drops ICMP.
	isQueueLost, hasHostCopy bool
	dropsICMP                bool
	disabledOptions          []string
}

// pacedGuest is a connection from a Linux guest whose application writes on demand.
type pacedGuest struct {
	*driver
	path   *pausePath
	mss    int
	socket *net.TCPConn
	// writtenSize counts the application's bytes, and grantedSize is the end of the gateway's window.
	writtenSize, grantedSize int
	// discardedSize counts the bytes that receiveUpTo has removed from received.
	discardedSize int
}

// startupData is shared, and no guest's bytes are kept. Under the race detector, they would add half to the package's CPU time.
var startupData [2 << 20]byte

// startupSlots limits the concurrent bulk transfers, so that they leave a CPU to the guests that are in a pause or a repair.
var startupSlots = make(chan struct{}, 2)

// startPacedGuest returns after a bulk transfer and 30 small writes, with a path.edge that permits one more segment.
// BBR replaces its bandwidth estimate with the next sample once that estimate is 10 round trips old.
func startPacedGuest(t *testing.T, algorithm string, disabledOptions []string, path *pausePath) *pacedGuest {
	const startupSize, exchangeCount = len(startupData), 30
	startupSlots <- struct{}{}
	releaseSlot := sync.OnceFunc(func() { <-startupSlots })
	defer releaseSlot()
	d := startDriver(t, newLinuxPeerFactory(disabledOptions...), guestEndpoint.Port())
	g := &pacedGuest{driver: d, path: path, mss: testMTU - 52, grantedSize: tcp.InitialWindow}
	if slices.Contains(disabledOptions, "tcp_timestamps") || slices.Contains(disabledOptions, "tcp_sack") {
		g.mss = testMTU - 40
	}
	d.filter = path.filterPacket
	d.useCongestionControl(algorithm)
	g.socket = d.acceptSocket()
	path.edge = startupSize + exchangeCount + g.mss + windowSlack
	g.writtenSize = startupSize
	go func() { _, _ = g.socket.Write(startupData[:]) }()
	g.receiveUpTo(g.writtenSize)
	releaseSlot()
	path.delay += path.exchangeDelay
	for range exchangeCount {
		g.receiveUpTo(g.writtenSize)
		d.runFor(3 * time.Millisecond)
		g.writeBytes(1)
	}
	g.receiveUpTo(g.writtenSize)
	d.runFor(3 * time.Millisecond)
	return g
}

// acceptSocket returns the guest's socket, whose buffer holds each write of writeBytes.
func (d *driver) acceptSocket() *net.TCPConn {
	d.runUntil(func() bool { return d.isConnected })
	d.runFor(0)
	conn, err := d.peer.listener.Accept()
	if err != nil {
		d.t.Fatal(err)
	}
	socket := conn.(*net.TCPConn)
	d.t.Cleanup(func() { socket.Close() })
	if err := errors.Join(socket.SetWriteBuffer(2*tcp.InitialWindow), socket.SetWriteDeadline(time.Now().Add(testTimeout))); err != nil {
		d.t.Fatal(err)
	}
	return socket
}

// writeBytes returns when the guest's kernel has the bytes, so that they precede the gateway's next packet.
func (g *pacedGuest) writeBytes(size int) {
	if _, err := g.socket.Write(make([]byte, size)); err != nil {
		g.t.Fatal(err)
	}
	g.writtenSize += size
}

func (g *pacedGuest) getReceivedSize() int { return g.discardedSize + len(g.received) }

func (g *pacedGuest) receiveUpTo(size int) {
	g.runUntil(func() bool {
		g.discardedSize, g.received = g.getReceivedSize(), g.received[:0]
		g.conn.GrantWindow(g.discardedSize + tcp.InitialWindow - g.grantedSize)
		g.grantedSize = g.discardedSize + tcp.InitialWindow
		return g.discardedSize >= size
	})
}

// measureStall returns the time from the resume, or from a later write, to the end of a reply.
func (c pacingCase) measureStall(t *testing.T) time.Duration {
	g := startPacedGuest(t, c.algorithm, c.disabledOptions, &pausePath{dropsICMP: c.dropsICMP, delay: c.previousDelay})
	d, path, mss, replySize := g.driver, g.path, g.mss, 40*g.mss

	if c.freezeTime != 0 {
		path.edge++
		path.dropsAcks = true
		g.writeBytes(1)
		g.receiveUpTo(g.writtenSize)
		path.isPaused, path.dropsAcks = true, false
		d.runFor(c.freezeTime)
		path.isPaused, path.queue = false, nil
		path.filterPacket(toGuest, path.lastAck)
		d.peer.deliver(path.lastAck)
		d.runFor(3 * time.Millisecond)
	}

	// The second flight of a write is not application-limited.
	firstFlightEnd := g.writtenSize + mss
	if c.idleTime == 0 {
		g.writeBytes(replySize)
	} else {
		g.writeBytes((1 + c.segmentCount) * mss)
	}
	g.receiveUpTo(firstFlightEnd)
	d.runFor(3 * time.Millisecond)
	path.edge += c.segmentCount * mss
	path.filterPacket(toGuest, path.lastAck)
	d.peer.deliver(path.lastAck)
	path.isPaused, path.edge, path.delay = true, 0, 0
	if !c.isPauseUnknown {
		d.conn.Pause()
	}
	d.runFor(c.pause)

	path.isPaused = false
	if c.hasHostCopy {
		path.queue = path.queue[max(0, len(path.queue)-1):]
		path.dropsICMP = true
	} else if c.isQueueLost {
		path.queue = nil
	}
	d.filter = func(direction int, data []byte) bool {
		if direction != toGuest && c.smallSegmentDelay != 0 && hasPayload(data) && len(data) < mss/2 {
			time.Sleep(c.smallSegmentDelay)
			d.advanceClock()
		}
		return path.filterPacket(direction, data)
	}
	start := d.now
	if c.isQueueLate {
		d.conn.Resume()
	}
	d.incoming = append(path.queue, d.incoming...)
	if !c.isQueueLate {
		d.runUntil(func() bool { return len(d.incoming) == 0 })
		d.conn.Resume()
	}
	if c.secondPause != 0 {
		d.runUntil(func() bool {
			return g.getReceivedSize() >= g.writtenSize || header.TCP(header.IPv4(path.lastAck).Payload()).WindowSize() == 1
		})
		d.conn.Pause()
		d.runFor(c.secondPause)
		start = d.now
		d.conn.Resume()
	}
	if c.idleTime != 0 {
		d.runFor(c.idleTime)
		start = d.now
		g.writeBytes(replySize)
	}
	g.receiveUpTo(g.writtenSize)
	return d.now - start
}

func TestLinuxGuestIsNotPacedByAPause(t *testing.T) {
	t.Parallel()
	const pause, cut = 5 * time.Second, 8 * time.Second
	cases := []pacingCase{
		{name: "one segment", algorithm: "bbr", segmentCount: 1, pause: pause},
		{name: "20 segments", algorithm: "bbr", segmentCount: 20, pause: pause},
		{name: "CUBIC", algorithm: "cubic", segmentCount: 1, pause: pause},
		{name: "CUBIC with 20 segments", algorithm: "cubic", segmentCount: 20, pause: pause},
		{name: "lowest rate", algorithm: "bbr", segmentCount: 1, pause: 9 * time.Second},
		{name: "idle guest", algorithm: "bbr", segmentCount: 1, pause: pause, idleTime: 1500 * time.Millisecond},
		{name: "unknown pause", algorithm: "bbr", segmentCount: 1, pause: pause, isPauseUnknown: true},
		{name: "late queue", algorithm: "bbr", segmentCount: 1, pause: pause, isQueueLate: true},
		{name: "lost segment", algorithm: "bbr", segmentCount: 1, pause: cut, isQueueLost: true},
		{name: "lost flight", algorithm: "bbr", segmentCount: 4, pause: cut, isQueueLost: true},
		{name: "lost flight with a copy", algorithm: "bbr", segmentCount: 4, pause: cut, isQueueLost: true, hasHostCopy: true},
		{name: "lost flight without timestamps", algorithm: "bbr", segmentCount: 4, pause: cut, isQueueLost: true, disabledOptions: []string{"tcp_timestamps"}},
		{name: "CUBIC with a copy and no timestamps", algorithm: "cubic", segmentCount: 1, pause: cut, isQueueLost: true, hasHostCopy: true, disabledOptions: []string{"tcp_timestamps"}},
		{name: "CUBIC after a freeze", algorithm: "cubic", segmentCount: 1, pause: time.Second, freezeTime: 1800 * time.Millisecond},
		{name: "BBR after a freeze", algorithm: "bbr", segmentCount: 1, pause: time.Second, freezeTime: 1800 * time.Millisecond},
		{name: "no timestamps", algorithm: "bbr", segmentCount: 1, pause: pause, disabledOptions: []string{"tcp_timestamps"}},
		{name: "CUBIC without timestamps", algorithm: "cubic", segmentCount: 1, pause: pause, disabledOptions: []string{"tcp_timestamps"}},
		{name: "neither timestamps nor ICMP", algorithm: "bbr", segmentCount: 1, pause: cut, dropsICMP: true, disabledOptions: []string{"tcp_timestamps"}},
		{name: "three segments with neither", algorithm: "bbr", segmentCount: 3, pause: cut, dropsICMP: true, disabledOptions: []string{"tcp_timestamps"}},
		{name: "CUBIC with neither", algorithm: "cubic", segmentCount: 1, pause: pause, dropsICMP: true, disabledOptions: []string{"tcp_timestamps"}},
		{name: "copy with neither", algorithm: "bbr", segmentCount: 1, pause: cut, isQueueLost: true, hasHostCopy: true, disabledOptions: []string{"tcp_timestamps"}},
		{name: "lost flight without ICMP", algorithm: "bbr", segmentCount: 4, pause: cut, isQueueLost: true, dropsICMP: true},
		{name: "long pause after a freeze", algorithm: "bbr", segmentCount: 1, pause: 6 * time.Second, freezeTime: 2500 * time.Millisecond},
		{name: "short second pause", algorithm: "bbr", segmentCount: 1, pause: pause, secondPause: 25 * time.Millisecond},
		{name: "long second pause", algorithm: "bbr", segmentCount: 1, pause: pause, secondPause: 3400 * time.Millisecond},
		{name: "short second pause without timestamps", algorithm: "bbr", segmentCount: 1, pause: pause, secondPause: 25 * time.Millisecond, disabledOptions: []string{"tcp_timestamps"}},
		{name: "second pause without timestamps", algorithm: "bbr", segmentCount: 1, pause: pause, secondPause: 9 * time.Second, disabledOptions: []string{"tcp_timestamps"}},
		{name: "second pause after a lost segment", algorithm: "bbr", segmentCount: 1, pause: pause, isQueueLost: true, secondPause: 25 * time.Millisecond},
		{name: "lost flight after a slow path", algorithm: "bbr", segmentCount: 4, pause: cut, isQueueLost: true, previousDelay: 3 * time.Millisecond},
		{name: "lost flight after a slow path without ICMP", algorithm: "bbr", segmentCount: 4, pause: cut, isQueueLost: true, dropsICMP: true, previousDelay: time.Millisecond},
		{name: "no SACK", algorithm: "bbr", segmentCount: 1, pause: pause, disabledOptions: []string{"tcp_sack"}},
	}
	// The cases mostly wait, and t.Parallel would run only one for each CPU.
	var group sync.WaitGroup
	for _, c := range cases {
		group.Go(func() {
			t.Run(c.name, func(t *testing.T) {
				stall := c.measureStall(t)
				if t.Log("stall:", stall.Round(time.Millisecond)); stall > stallLimit {
					t.Errorf("the reply ended after %s, expected at most %s", stall, stallLimit)
				}
			})
		})
	}
	group.Wait()
}

// The loop's clock is that of its iteration, so it can be behind a timer that has expired.
func TestLostRestartProbeIsRepeatedAfterALongIteration(t *testing.T) {
	t.Parallel()
	d := startDriver(t, startGVisorPeer, guestEndpoint.Port())
	d.serve(echo)
	d.runUntil(func() bool { return d.isConnected })
	d.conn.Write(make([]byte, 2*testMTU))
	d.runUntil(func() bool { return len(d.received) == 2*testMTU })
	d.conn.Pause()
	d.conn.Write([]byte("x"))
	d.runFor(300 * time.Millisecond)
	d.conn.Resume()
	for range 3 {
		d.stack.Flush()
		d.outgoing = nil
		time.Sleep(30 * time.Millisecond)
	}
	d.stack.Flush()
	deadline := d.now + 10*time.Second
	if d.runUntil(func() bool { return len(d.received) > 2*testMTU || d.now > deadline }); d.now > deadline {
		t.Error("the byte has no echo 10 s after the resume")
	}
}

// A guest without the connection takes the sequence number of its RST from the ACK that it answers.
func TestLostResetIsNoticedDuringASmallWindow(t *testing.T) {
	t.Parallel()
	d, path := startDriver(t, newLinuxPeerFactory(), guestEndpoint.Port()), &pausePath{}
	d.filter = path.filterPacket
	steps := make(chan struct{}, 1)
	d.serve(func(conn net.Conn) error {
		<-steps
		_, err := conn.Write(make([]byte, testMTU-52))
		<-steps
		return errors.Join(err, conn.(*net.TCPConn).SetLinger(0))
	})
	d.runUntil(func() bool { return d.isConnected })
	d.runFor(50 * time.Millisecond)
	path.isPaused = true
	d.conn.Pause()
	steps <- struct{}{}
	d.runFor(time.Second)
	path.isPaused = false
	d.incoming = append(path.queue, d.incoming...)
	d.runUntil(func() bool { return len(d.incoming) == 0 })
	d.conn.Resume()
	d.runFor(time.Second)

	path.isPaused, path.queue = true, nil
	close(steps)
	d.runUntil(func() bool { return len(path.queue) > 0 })
	path.isPaused = false
	d.conn.Write([]byte("x"))
	deadline := d.now + 5*time.Second
	if d.runUntil(func() bool { return d.isClosed || d.now > deadline }); !errors.Is(d.closeErr, tcp.ErrReset) {
		t.Errorf("the connection's error is %v after 5 s, expected %v", d.closeErr, tcp.ErrReset)
	}
}
