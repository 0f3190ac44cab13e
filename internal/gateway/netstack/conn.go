package netstack

import (
	"bytes"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/ovgate/ovgate/internal/bytequeue"
	"github.com/ovgate/ovgate/internal/gateway/engine"
	"github.com/ovgate/ovgate/internal/packet"
)

type heldPacket struct {
	end  seqnum.Value
	data *buffer.View
}

type conn struct {
	engine   *netstackEngine
	endpoint *tcp.Endpoint
	events   waiter.Queue
	entry    waiter.Entry
	// reset lacks only its sequence number. gVisor's own RST would come after the release.
	reset   packet.EmptySegment
	isReady bool // guarded by engine.mutex

	// The loop's goroutine owns the remaining fields. owner is nil after Release.
	owner engine.Owner
	// unsent holds the written bytes that do not fit into gVisor's send buffer.
	unsent bytequeue.Queue
	// inFlight counts the bytes given to gVisor that the owner has not been told are acknowledged.
	inFlight     int
	window       int
	timeoutCount uint64

	isConnected, isClosed      bool
	isFinRequested, hasSentFin bool
	hasReceivedFin             bool
	isPaused, needsReplay      bool

	// unacknowledged is in sequence order. lastAck is the last packet, if it was a pure ACK.
	unacknowledged []heldPacket
	lastAck        []byte
	sendNext       seqnum.Value
	// highestAck is the guest's. reportedAck is its value at the last OnAcknowledged.
	highestAck, reportedAck seqnum.Value
	hasSentSyn              bool
	// isGuestWindowZero describes the guest's last packet that acknowledged highestAck.
	isGuestWindowZero bool
	update            windowUpdate
	restart           restartState
	// nextVisit is the time of the earliest scheduled HandleTimer, or zero.
	nextVisit time.Duration
	pausedAt  time.Duration
}

func getSegment(data []byte) header.TCP { return header.TCP(header.IPv4(data).Payload()) }

func (c *conn) Input(packet []byte) {
	segment := getSegment(packet)
	if ack := seqnum.Value(segment.AckNumber()); segment.Flags().Contains(header.TCPFlagAck) && ack.InRange(c.highestAck+1, c.sendNext+1) {
		c.highestAck = ack
		c.engine.markReady(c)
		for len(c.unacknowledged) > 0 && c.unacknowledged[0].end.LessThanEq(ack) {
			c.unacknowledged[0].data.Release()
			c.unacknowledged = c.unacknowledged[1:]
		}
	}
	if seqnum.Value(segment.AckNumber()) == c.highestAck {
		c.isGuestWindowZero = segment.WindowSize() == 0
	}
	if len(segment.Payload()) > 1 || segment.Flags().Contains(header.TCPFlagFin) { // A window probe has at most one byte.
		c.update.repeatsLeft = 0
	}
	c.observeSegment(packet)
	buffered := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(packet)})
	c.engine.link.InjectInbound(ipv4.ProtocolNumber, buffered)
	buffered.DecRef()
}

// emitPacket takes ownership of a packet that gVisor sent.
func (c *conn) emitPacket(view *buffer.View) {
	if c.owner == nil {
		view.Release()
		return
	}
	segment := getSegment(view.AsSlice())
	c.makeAckAcceptable(segment)
	c.restart.recordFields(segment)
	c.transmitPacket(view.AsSlice())
	c.trackWindow(segment.WindowSize())
	size, flags := len(segment.Payload()), segment.Flags()
	if flags.Intersects(header.TCPFlagSyn | header.TCPFlagFin) {
		size++
	}
	switch end := seqnum.Value(segment.SequenceNumber()).Add(seqnum.Size(size)); {
	case size > 0 && (!c.hasSentSyn || c.sendNext.LessThan(end)):
		if !c.hasSentSyn {
			c.highestAck, c.reportedAck = end-1, end
		}
		c.hasSentSyn, c.sendNext, c.lastAck = true, end, c.lastAck[:0]
		c.unacknowledged = append(c.unacknowledged, heldPacket{end, view})
		return
	case size > 0:
		if count := c.getSendErrors().Timeouts.Value(); !c.isPaused && (count != c.timeoutCount || !c.isConnected) {
			c.timeoutCount = count
			defer c.owner.OnTimeout()
		}
	case flags == header.TCPFlagAck:
		c.lastAck = append(c.lastAck[:0], view.AsSlice()...)
	}
	view.Release()
}

func (c *conn) transmitPacket(packet []byte) {
	switch {
	case c.isPaused || len(packet) == 0:
	case !c.restart.guard.IsActive() || getSegment(packet).Flags().Intersects(header.TCPFlagSyn|header.TCPFlagRst):
		copy(c.owner.ReservePacket(len(packet)), packet)
	case c.restart.guard.IsWithholding():
		c.needsReplay = true
	default:
		c.emitLimited(packet)
	}
}

func (c *conn) Pause() {
	if !c.isPaused {
		c.isPaused, c.pausedAt = true, c.engine.config.Now()
	}
}

func (c *conn) Resume(time.Duration) {
	now := c.engine.config.Now()
	if !c.isPaused {
		c.pausedAt = now
	}
	if !c.hasReceivedFin {
		c.restart.guard.Resume(c.pausedAt, now)
	}
	c.isPaused, c.needsReplay = false, true
	c.engine.markReady(c)
}

func (c *conn) Write(data []byte) {
	c.unsent.Append(data)
	c.engine.markReady(c)
}

func (c *conn) CloseWrite() {
	c.isFinRequested = true
	c.engine.markReady(c)
}

func (c *conn) GrantWindow(increment int) {
	c.window += increment
	c.engine.markReady(c)
}

// isActive is false once a callback has released the connection.
func (c *conn) isActive() bool { return c.owner != nil && !c.isClosed }

func (c *conn) processEvents() {
	if c.restart.guard.IsActive() && !c.isPaused && c.isActive() {
		c.advanceRestart()
	}
	if c.needsReplay && c.owner != nil && !c.restart.guard.IsWithholding() {
		c.needsReplay = false
		for _, packet := range c.unacknowledged {
			c.transmitPacket(packet.data.AsSlice())
		}
		c.transmitPacket(c.lastAck)
	}
	c.repeatWindowUpdate()
	c.scheduleVisit()
	state := c.endpoint.EndpointState()
	if !c.isActive() || state == tcp.StateSynSent || state == tcp.StateSynRecv || state == tcp.StateConnecting {
		return
	}
	if !c.isConnected {
		if state == tcp.StateError && len(c.lastAck) == 0 {
			c.reportClosed(engine.ErrRefused)
			return
		}
		c.isConnected = true
		c.owner.OnConnected()
	}
	if count := min(c.inFlight, int(c.reportedAck.Size(c.highestAck))); count > 0 && c.isActive() {
		c.inFlight, c.reportedAck = c.inFlight-count, c.reportedAck.Add(seqnum.Size(count))
		c.owner.OnAcknowledged(count)
	}
	c.readAvailable()
	c.writeUnsent()
	switch {
	case state == tcp.StateError:
		c.reportClosed(engine.ErrReset)
	case (state == tcp.StateTimeWait || state == tcp.StateClose) && c.hasReceivedFin:
		c.reportClosed(nil)
	}
}

func (c *conn) reportClosed(err error) {
	if c.isActive() {
		c.isClosed = true
		c.restart.guard.Close()
		c.owner.OnClosed(err)
	}
}

func (c *conn) readAvailable() {
	for c.isActive() && !c.hasReceivedFin {
		// A read without a window consumes nothing, and still reveals the end of the stream.
		output := tcpip.SliceWriter(c.engine.readBuffer[:min(c.window, len(c.engine.readBuffer))])
		result, err := c.endpoint.Read(&output, tcpip.ReadOptions{})
		if _, isEOF := err.(*tcpip.ErrClosedForReceive); isEOF && c.endpoint.EndpointState() != tcp.StateError {
			c.hasReceivedFin = true
			c.owner.OnFin()
		}
		if err != nil || result.Count == 0 {
			return
		}
		c.window -= result.Count
		c.owner.OnData(c.engine.readBuffer[:result.Count])
	}
}

func (c *conn) writeUnsent() {
	for c.isActive() && c.unsent.Len() > 0 {
		count, _ := c.endpoint.Write(bytes.NewReader(c.unsent.Peek(0)), tcpip.WriteOptions{Atomic: true})
		if count == 0 {
			return
		}
		c.unsent.Discard(int(count))
		c.inFlight += int(count)
	}
	if c.isActive() && c.isFinRequested && !c.hasSentFin {
		c.hasSentFin = true
		// A failure means a reset, which the endpoint's state reports.
		_ = c.endpoint.Shutdown(tcpip.ShutdownWrite)
	}
}

func (c *conn) Abort() {
	if c.isActive() && c.isConnected {
		reset := c.reset
		reset.Sequence = uint32(c.sendNext)
		encoded := reset.Encode()
		c.transmitPacket(encoded[:])
	}
	c.Release()
}

func (c *conn) Release() {
	if c.owner == nil {
		return
	}
	c.owner = nil
	c.events.EventUnregister(&c.entry)
	c.endpoint.Abort()
	c.engine.mutex.Lock()
	delete(c.engine.conns, c.reset.SourcePort)
	c.engine.mutex.Unlock()
	c.unsent.Clear()
	for _, packet := range c.unacknowledged {
		packet.data.Release()
	}
	c.unacknowledged = nil
}

func (c *conn) getSendErrors() *tcp.SendErrors { return &c.endpoint.Stats().(*tcp.Stats).SendErrors }

func (c *conn) GetStatistics() engine.Statistics {
	return engine.Statistics{RetransmissionCount: c.getSendErrors().Retransmits.Value()}
}
