package tcp

import "time"

// Allowance limits one FlushWithin. The zero value permits only urgent output: the packets that
// answer the guest's segments, repair a loss or belong to a guestTimerRepair.
type Allowance struct {
	// DataSize bounds the growth of the data in the network, and WindowIncrement that of the receive
	// window. A positive value permits at least two segments.
	DataSize, WindowIncrement int
	// IsPreloadFull keeps a paused connection's further data for the resume.
	IsPreloadFull bool
}

var unlimited = Allowance{DataSize: maxCongestionWindow, WindowIncrement: MaxWindow}

// Status describes a connection after a FlushWithin.
type Status struct {
	// HasBacklog means that the allowance has held back output. BacklogSize is the data in it, without
	// any that follows a timeout. A SYN or a FIN counts as one byte.
	HasBacklog  bool
	BacklogSize int

	HasSentNewData bool
	// IsPreloading means that no timer would notice the loss of the outstanding data.
	IsPreloading bool
	// OutstandingSize is the data that is sent and unacknowledged, and PipeSize the part of it that is in the network.
	OutstandingSize, PipeSize int
	// OldestSentAt and LatestSentAt are the last send times of the first and the last outstanding byte.
	OldestSentAt, LatestSentAt time.Duration

	// WindowIncrement is the distance by which this call has moved the receive window's right edge.
	WindowIncrement int
	// IsGuestBacklogged means that the guest's last segment was full or has filled the window, and no guestTimerRepair holds it back.
	IsGuestBacklogged bool

	// SendSegmentSize is the MSS, and ReceiveSegmentSize the mean payload of the guest's recent segments.
	SendSegmentSize, ReceiveSegmentSize int
}

// Flush emits every packet that is due. It calls only the owner's ReservePacket.
func (c *Conn) Flush(now time.Duration) { c.FlushWithin(unlimited, now) }

// FlushWithin is Flush for the packets that allowance permits. Output that it holds back has no timer.
func (c *Conn) FlushWithin(allowance Allowance, now time.Duration) (status Status) {
	status.SendSegmentSize, status.ReceiveSegmentSize = int(c.send.mss), int(c.receive.meanSegmentSize)
	switch {
	case c.state == stateClosed:
	case c.IsCheckingLineage():
		c.flushLineageProbe(allowance, now, &status)
	case c.isPaused:
		c.flushPreload(allowance, now, &status)
	case c.state != stateSynSent:
		c.flushSynchronized(allowance, now, &status)
	case allowance.DataSize > 0:
		c.flushSyn(now)
	case c.send.timerAt == 0:
		status.HasBacklog, status.BacklogSize = true, 1
	}
	return status
}

func (c *Conn) flushSynchronized(allowance Allowance, now time.Duration, status *Status) {
	send, receive := &c.send, &c.receive
	if allowance.WindowIncrement > 0 {
		status.WindowIncrement = c.openWindow(allowance.WindowIncrement)
		status.IsGuestBacklogged = receive.isGuestBacklogged && c.repair == nil
		receive.isAckDue = receive.isAckDue || (receive.isRepeatDue && !c.isHoldingAck())
	}
	if c.repair != nil {
		c.advanceRepair(allowance.DataSize > 0, now)
	}
	isProbeHeldBack := c.flushRestoreProbe(allowance, now)
	c.flushEchoAck(now)
	if c.state == stateSynchronized && !c.isHoldingData() {
		status.HasSentNewData = c.flushData(allowance.DataSize, now)
		send.describeData(status)
	}
	c.flushAck(now)
	if c.socketCheck == socketAnswered {
		c.socketCheck = socketUnchecked
	}
	isRepeatDue := receive.isRepeatDue
	if c.isHoldingAck() {
		isRepeatDue = c.repair.isDue
	}
	status.HasBacklog = status.HasBacklog || isProbeHeldBack || isRepeatDue || receive.credit > 0
}

func (s *sender) describeData(status *Status) {
	status.HasBacklog = s.hasBacklog()
	if status.HasBacklog && s.backoff == 0 {
		status.BacklogSize = max(1, int(s.lostBytes+s.getUnsent()))
	}
	if len(s.flights) > 0 {
		status.OutstandingSize, status.PipeSize = int(s.getOutstanding()), int(s.getPipe())
		status.OldestSentAt, status.LatestSentAt = s.flights[0].sentAt, s.getLatestSendTime()
	}
}

// HasUrgentOutput reports whether FlushWithin has a packet to emit with a zero Allowance.
func (c *Conn) HasUrgentOutput(now time.Duration) bool {
	if c.isPaused || (c.state != stateSynchronized && c.state != stateTimeWait) {
		return false
	}
	isAckDue := c.receive.isAckDue || c.receive.isSACKDue
	return (isAckDue && !c.isHoldingAck()) || c.send.hasRepair() || c.isRepairUrgent()
}
