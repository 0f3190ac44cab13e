package tcp

import (
	"encoding/binary"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// This file connects a Conn to its guestTimerRepair. It detects outages, passes the events on, and implements repairConn.

// maxSampledDelay is the longest wait in a host's queue that may be a guest's RTT sample. Its timeout is then about as long.
const maxSampledDelay = time.Second

func (c *Conn) isHoldingAck() bool  { return c.repair != nil && c.repair.isHoldingAck() }
func (c *Conn) isHoldingSACK() bool { return c.repair != nil && c.repair.isHoldingSACK() }

func (c *Conn) isHoldingData() bool {
	return c.repair != nil && (c.repair.isHoldingData() || c.repair.exceedsHeldAckDistance(c.receive.acknowledged, c.receive.advertisedEdge))
}

func (c *Conn) isRepairUrgent() bool {
	return c.repair != nil && c.repair.isUrgent(c.receive.isAckDue || c.receive.isSACKDue)
}

func (c *Conn) getRepairDeadline() time.Duration {
	if c.repair == nil {
		return 0
	}
	return c.repair.deadline
}

func (c *Conn) runRepairTimer(now time.Duration) {
	if deadline := c.getRepairDeadline(); deadline != 0 && deadline <= now {
		c.repair.runTimer(c.repair.attemptedAt != 0 && c.owner.IsInTransit(c.repair.attemptedAt), now)
	}
}

func (c *Conn) advanceRepair(hasAllowance bool, now time.Duration) {
	if isUrgent := c.isRepairUrgent(); isUrgent || (c.repair.isDue && hasAllowance) {
		c.repair.advance(c, isUrgent, now)
		c.discardFinishedRepair()
	}
}

func (c *Conn) discardFinishedRepair() {
	if c.repair.phase == repairFinished {
		c.repair = nil
	}
}

// beginRepair holds the ACK, because an outage may have begun. It reports false if the guest has no sender to repair.
func (c *Conn) beginRepair(isEchoOnly bool) bool {
	// Until the guest has answered, it may lack the handshake's last ACK, which a repair would hold.
	if c.state != stateSynchronized || (c.send.awaitsProbeAnswer && !c.isGuestEstablished) || c.receive.hasFin {
		return false
	}
	view := c.getRepairView()
	if !c.isHoldingAck() {
		c.repair = newGuestTimerRepair(&view, c.repair)
	}
	c.repair.beginOutage(&view, isEchoOnly)
	return true
}

// pauseRepair handles the announcement of a pause.
func (c *Conn) pauseRepair() {
	if isFirstOutage := !c.isHoldingAck(); c.beginRepair(false) {
		view := c.getRepairView()
		c.repair.handlePause(&view, isFirstOutage)
	}
}

// ConfirmReachable follows a Pause if other connections have heard the guest within MaxReachableAge before it,
// and no silence since the last Resume has exceeded MaxUnprobedOutage. That spares an idle connection its probe after a short pause.
func (c *Conn) ConfirmReachable() {
	if c.repair != nil {
		c.repair.confirmReachable(c.pausedAt)
	}
}

func (c *Conn) resumeRepair(now time.Duration) {
	if c.repair != nil {
		c.repair.handleResume(c, now)
		c.discardFinishedRepair()
	}
}

// observeEmptyAnswer takes a segment for which mayBeFromRequestSocket. A guest that has sent no byte has no timer to repair.
func (c *Conn) observeEmptyAnswer() {
	if c.repair != nil && c.repair.attemptCount > 0 {
		c.repair, c.receive.isRepeatDue = nil, true
	}
}

// observeSegment takes each segment of the guest before it is processed.
func (c *Conn) observeSegment(in *incoming, now time.Duration) {
	const flagMask = header.TCPFlagSyn | header.TCPFlagRst | header.TCPFlagAck
	if c.state != stateSynchronized || c.receive.hasFin || in.flags&flagMask != header.TCPFlagAck {
		return
	}
	isFirst := !c.isGuestEstablished
	c.isGuestEstablished = true
	receive, kind := &c.receive, c.classifySegment(in)
	// The outage has begun before the answer to the handshake's probe, and has lost the guest's first bytes.
	if isFirst && c.repair == nil && c.pausedAt > receive.lastData && in.sequence.InRange(receive.next+1, receive.edge+1) {
		c.beginRepair(false)
	}
	if isCopy := int16(in.identification-c.guestPackets.identification) <= 0; kind == segmentDuplicate && !isCopy && !c.isPaused {
		c.observeDuplicate(in, now)
	}
	echoAge := subtractTimestamps(c.timestamps.read(now), in.timestampEcho)
	if delay := c.guestPackets.addPacket(in, kind == segmentDuplicate, echoAge, now); delay != 0 {
		c.owner.OnPacingDelay(delay)
	}
	showsOutage := kind != segmentOther && c.detectOutage(in, kind == segmentNew, now)
	if kind == segmentDuplicate && c.repair == nil && now-receive.lastData >= minGuestTimeout/2 {
		c.guestPackets.lossAt = now // The guest has timed out, so an ACK was lost.
	}
	edge := receive.advertisedEdge
	if r := c.repair; r != nil {
		view := c.getRepairView()
		if r.handleSegment(&view, in, kind, showsOutage, now) && c.timestamps.isEnabled {
			c.write.baseDelay = c.getRelativeDelay(in, now)
		}
		if r.window != 0 {
			edge = receive.acknowledged.Add(r.window)
		}
		if kind == segmentNew && r.handleNewData(&view, in, now) {
			receive.isAckDue = true
		}
		c.discardFinishedRepair()
	}
	// A delayed ACK would leave the end of a write unacknowledged for most of the time, and so at most pauses.
	if kind == segmentNew && c.write.addSegment(in, receive, edge) {
		receive.isAckDue = true
	}
}

func (c *Conn) classifySegment(in *incoming) segmentKind {
	next, end := c.receive.next, in.getPayloadEnd()
	isWindowProbe := in.sequence == next-1 && c.receive.acknowledged == next
	switch {
	case in.sequence.LessThanEq(next) && next.LessThan(end) && next != c.receive.edge:
		return segmentNew
	case len(in.payload) > 0 && end.LessThanEq(next) && !isWindowProbe:
		return segmentDuplicate
	}
	return segmentOther
}

// detectOutage begins a repair if in, which is new data or else a duplicate, shows an outage. It reports whether it has.
func (c *Conn) detectOutage(in *incoming, isNew bool, now time.Duration) bool {
	// During a repair, a duplicate is its own effect on a guest that has missed an ACK.
	mayBeginRepair := c.repair == nil || c.repair.isEchoOnly || (isNew && !c.isHoldingAck())
	needsRepair := mayBeginRepair && c.showsUnannouncedPause(in, isNew, now)
	needsEcho := isNew && c.repair == nil && c.timestamps.isEnabled && c.getRelativeDelay(in, now)-c.write.baseDelay > maxSampledDelay
	if (!needsRepair && !needsEcho) || c.owner.GetMinTimeout() != 0 {
		return false
	}
	c.receive.isAckDue = true
	return c.beginRepair(!needsRepair)
}

// getRelativeDelay returns how much longer in was in transit than the guest's last new data, according to its timestamp.
func (c *Conn) getRelativeDelay(in *incoming, now time.Duration) time.Duration {
	return now - c.receive.lastData - subtractTimestamps(in.timestamp, c.write.timestamp)
}

// showsUnannouncedPause reports whether in is the middle of a write that has timed out, or has waited in the host's queue.
func (c *Conn) showsUnannouncedPause(in *incoming, isNew bool, now time.Duration) bool {
	if isNew {
		return c.timestamps.isEnabled && c.getRelativeDelay(in, now) >= minGuestTimeout && c.write.isContinuedBy(c.receive.next, in.acknowledgment)
	}
	guestInterval := subtractTimestamps(in.timestamp, c.write.timestamp)
	return max(guestInterval, now-c.receive.lastData) >= minGuestTimeout && c.write.start.LessThan(in.sequence)
}

// getAcknowledgment returns the acknowledgment number of the next packet, which only a repair makes older than RCV.NXT.
func (c *Conn) getAcknowledgment(isProbe bool, now time.Duration) seqnum.Value {
	switch r := c.repair; {
	case r == nil || isProbe: // A guest without the connection takes the sequence number of its RST from a probe.
	case r.isHoldingAck():
		return r.getHeldAck()
	case r.isAckReduced(c.receive.next, now):
		return c.receive.next - 1
	}
	return c.receive.next
}

// advertiseRepairWindow returns the window field of a packet that is being sent during a repair.
func (c *Conn) advertiseRepairWindow(isProbe bool) uint16 {
	r, receive := c.repair, &c.receive
	window := uint16(receive.getWindow() >> receive.windowScale)
	if !isProbe && !r.isHoldingAck() {
		_, window = receive.advertiseWindow()
	}
	// A held ACK can equal the guest's SND.UNA, and must not open the window that an earlier outage has left.
	if !isProbe && r.window != 0 {
		window = min(window, receive.encodeWindow(r.window))
	}
	return window
}

// encodeWindow returns the smallest window field that permits size bytes.
func (r *receiver) encodeWindow(size seqnum.Size) uint16 {
	return uint16(min((size+1<<r.windowScale-1)>>r.windowScale, 0xFFFF))
}

func (c *Conn) getRepairView() repairView {
	receive, send := &c.receive, &c.send
	return repairView{
		next:               receive.next,
		acknowledged:       receive.acknowledged,
		edge:               receive.edge,
		advertisedEdge:     receive.advertisedEdge,
		fragmentEnd:        receive.fragmentEnd,
		lastData:           receive.lastData,
		window:             receive.getWindow(),
		earlierAcks:        receive.earlierAcks[:receive.earlierAckCount],
		sendUnacknowledged: send.unacknowledged,
		sendNext:           send.next,
		hasBacklog:         send.hasBacklog(),
		hasDataInFlight:    send.getPipe() > 0,
		minRoundTrip:       send.roundTrip.minimum,
		write:              c.write,
		recentTimestamp:    c.timestamps.recent,
		hasTimestamps:      c.timestamps.isEnabled,
		hasSACK:            c.hasSACK,
		isGuestLinux:       c.isGuestLinux,
		pausedAt:           c.pausedAt,
		lossAt:             c.guestPackets.lossAt,
	}
}

func (c *Conn) requestAck(repeatCount uint8) {
	c.receive.isAckDue = true
	if repeatCount > 0 {
		c.receive.repeatAck(repeatCount)
	}
}

func (c *Conn) endAckHold(timestamp uint32, isAckRequested bool, now time.Duration) {
	c.timestamps.recent, c.receive.isRepeatDue = timestamp, false
	if !isAckRequested && c.receive.timerAt == 0 {
		c.receive.timerAt = now + repeatInterval // A cut may have lost the last ACK.
	}
}

func (c *Conn) advanceTimestamp(now time.Duration) uint32 {
	c.timestamps.offset++
	return c.timestamps.read(now)
}

func (c *Conn) emitRepairProbe(size int, now time.Duration) {
	if size == 1 && c.canSendRestoreProbe(c.getAcknowledgment(true, now)) {
		c.emitRestoreProbe(nil, now)
		return
	}
	c.emitProbe(1+seqnum.Value(size), size, now)
}

func (c *Conn) emitRepairAck(fields repairAck, now time.Duration) {
	if fields.hasTimestampEcho {
		c.timestamps.recent = fields.timestampEcho
	}
	var options []byte
	if fields.block.Start != fields.block.End {
		options = append([]byte{header.TCPOptionNOP, header.TCPOptionNOP}, make([]byte, 2+8)...)
		header.EncodeSACKBlocks([]header.SACKBlock{fields.block}, options[2:])
	}
	c.emitSegment(segment{sequence: c.send.getAcceptableSequence(), flags: header.TCPFlagAck, options: options, repair: &fields}, now)
}

func (c *Conn) emitUnreachable(sequence seqnum.Value, count int) {
	lost := packet.EmptySegment{SourcePort: uint16(c.ports), DestinationPort: uint16(c.ports >> 16), Sequence: uint32(sequence)}
	binary.BigEndian.PutUint32(lost.Source[:], uint32(c.addresses))
	binary.BigEndian.PutUint32(lost.Destination[:], uint32(c.addresses>>32))
	message := lost.EncodeUnreachable()
	for range count {
		copy(c.owner.ReservePacket(len(message)), message[:])
	}
}
