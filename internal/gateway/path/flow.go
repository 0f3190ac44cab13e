package path

import (
	"cmp"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
)

const (
	// A Linux guest delays an ACK by up to shortAckDelay. Other guests delay that of a single segment by up to longAckDelay.
	shortAckDelay = 45 * time.Millisecond
	longAckDelay  = 200 * time.Millisecond
	// updateTimeout ends the wait for the data that a window update lets the guest send.
	updateTimeout = 100 * time.Millisecond
)

// Conn is the connection of a Flow.
type Conn interface {
	// HasUrgentOutput reports whether Transmit would emit a packet with a zero allowance.
	HasUrgentOutput() bool
	// Transmit emits the packets that allowance permits, and calls Flow.CountPacket for each.
	Transmit(allowance tcp.Allowance) tcp.Status
}

// Flow is one connection's state in its VM.
type Flow struct {
	vm   *VM
	conn Conn
	// urgentSince and bulkSince are the times at which the flow joined classUrgent and classBulk.
	urgentSince, bulkSince time.Duration
	// lastTurnAt is the time of the last packet that was sent with an allowance.
	lastTurnAt time.Duration
	// smallMessageAt is that of the last turn that sent all waiting data in less than one segment.
	smallMessageAt time.Duration
	// dataCost and updateCost are the flow's parts of VM.unansweredCost: its data in the network, and
	// its window updates since updatedAt, for which the guest is expected to have data.
	dataCost, updateCost int32
	updatedAt            time.Duration
	// oldestSentAt and latestSentAt are the send times of the first and the last unacknowledged data.
	oldestSentAt, latestSentAt time.Duration
	// timedOutSentAt is oldestSentAt at the first timeout since the guest's last acknowledgment, or 0.
	timedOutSentAt time.Duration
	// Once the guest has acknowledged markedSize more bytes, the path has delivered everything before markedPosition.
	markedPosition uint64
	markedAt       time.Duration
	markedSize     int32
	// pipeSize and the segment sizes are those of the latest tcp.Status.
	pipeSize                            int32
	sendSegmentSize, receiveSegmentSize uint16
	isQueued                            [classCount]bool
	hasTimer, hasPacingTimer            bool
	// isOvertaken means that the guest answers other flows' later data, but not this one's. That data is in no queue.
	isOvertaken bool
	// IsTransferable may be set after Open. Scheduler.HoldFlows would only stall a session that cannot move.
	IsTransferable bool
}

// Open adds the flow of conn to vm.
func (flow *Flow) Open(vm *VM, conn Conn) { *flow = Flow{vm: vm, conn: conn} }

// Reset forgets what the flow has in flight, because its connection has paused or ended.
func (flow *Flow) Reset() {
	flow.markedSize, flow.isOvertaken, flow.timedOutSentAt = 0, false, 0
	flow.lastTurnAt, flow.smallMessageAt = 0, 0
	flow.setUnansweredCost(0, 0)
	if flow.vm.probingFlow == flow {
		flow.vm.probingFlow = nil
	}
}

func (flow *Flow) getTime() time.Duration { return flow.vm.path.scheduler.getTime() }

// CountPacket charges the path for a packet of size bytes, inside or outside a turn.
func (flow *Flow) CountPacket(size int) {
	flow.vm.path.window.sentPosition += uint64(size + PacketCost)
}

// Submit follows each event after which the connection may have output. It sends that output, or queues the flow.
func (flow *Flow) Submit() {
	vm, path := flow.vm, flow.vm.path
	switch space := min(path.getSpace(), vm.getSpace()); {
	case space > 0 && path.turns.isEmpty() && !vm.hasBacklog():
		flow.transmit(max(space, vm.getTurnCost()))
	case flow.conn.HasUrgentOutput():
		flow.enqueue(classUrgent)
	default:
		flow.transmit(0)
	}
}

func (flow *Flow) enqueue(selected class) {
	if !flow.isQueued[selected] {
		flow.isQueued[selected] = true
		switch selected {
		case classUrgent:
			flow.urgentSince = flow.getTime()
		case classBulk:
			flow.bulkSince = flow.getTime()
		}
		flow.vm.queues[selected].push(flow)
		flow.vm.requestTurn()
	}
}

// transmit lets the connection spend allowedCost in each direction, and queues the flow if that leaves output.
func (flow *Flow) transmit(allowedCost int) { flow.transmitWithin(allowedCost, allowedCost) }

// transmitWithin is transmit with separate limits for data and for a window update.
func (flow *Flow) transmitWithin(dataCost, updateCost int) {
	path, now := flow.vm.path, flow.getTime()
	switch {
	case now < flow.lastTurnAt+flow.getPacingInterval(), now < flow.getHoldEnd():
		dataCost, updateCost = 0, 0
	case now < flow.getNextTurnTime():
		dataCost = 0
	case flow.getPacingInterval() > 0:
		dataCost, updateCost = min(dataCost, pacedTurnCost), min(updateCost, pacedTurnCost)
	}
	start := path.window.sentPosition
	status := flow.conn.Transmit(tcp.Allowance{
		DataSize:        convertToSize(dataCost, int(flow.sendSegmentSize)),
		WindowIncrement: convertToSize(updateCost, int(flow.receiveSegmentSize)),
		IsPreloadFull:   flow.vm.isPreloadFull(),
	})
	if path.window.sentPosition != start {
		if status.HasSentNewData && !status.HasBacklog && int(path.window.sentPosition-start) < status.SendSegmentSize {
			flow.smallMessageAt = now
		}
		path.window.sentPosition += TransmissionCost
		if status.IsPreloading {
			flow.vm.preloadCount++
		}
		if dataCost > 0 {
			flow.lastTurnAt = now
		}
	}
	flow.recordData(&status)
	if status.WindowIncrement > 0 {
		flow.recordWindowUpdate(&status)
	}
	if status.IsPreloading {
		flow.checkMTU()
	}
	path.probeIfDue()
	if status.HasSentNewData || (status.WindowIncrement > 0 && status.IsGuestBacklogged) {
		path.sampleIfDue()
	}
	switch {
	case !status.HasBacklog:
	case now < flow.getNextTurnTime():
		flow.startPacingTimer()
	case status.BacklogSize > 0 && convertToCost(status.BacklogSize+status.OutstandingSize, status.SendSegmentSize) <= quantum/4:
		flow.enqueue(classSparse)
	default:
		flow.enqueue(classBulk)
	}
}

func (flow *Flow) recordData(status *tcp.Status) {
	flow.sendSegmentSize, flow.receiveSegmentSize = uint16(status.SendSegmentSize), uint16(status.ReceiveSegmentSize)
	flow.oldestSentAt, flow.latestSentAt = status.OldestSentAt, status.LatestSentAt
	flow.pipeSize = int32(status.PipeSize)
	if status.HasSentNewData && flow.markedSize == 0 {
		flow.markedPosition, flow.markedSize = flow.vm.path.window.sentPosition, int32(status.OutstandingSize)
		flow.markedAt = flow.getTime()
	}
	// A connection sends no tail loss probe after a timeout, so AllowProbe cannot find this.
	if flow.timedOutSentAt != 0 && flow.vm.isOvertaken(flow.timedOutSentAt) {
		flow.isOvertaken = true
	}
	dataCost := 0
	if status.PipeSize > 0 && !flow.isOvertaken {
		dataCost = TransmissionCost + convertToCost(status.PipeSize, status.SendSegmentSize)
	}
	flow.setUnansweredCost(int32(dataCost), flow.updateCost)
}

func (flow *Flow) recordWindowUpdate(status *tcp.Status) {
	cost := convertToCost(status.WindowIncrement, status.ReceiveSegmentSize)
	flow.vm.path.window.sentPosition += uint64(cost)
	if !status.IsGuestBacklogged {
		return
	}
	if flow.updateCost == 0 {
		flow.updatedAt = flow.getTime()
	}
	flow.setUnansweredCost(flow.dataCost, flow.updateCost+int32(cost))
	flow.startUpdateTimer()
}

func (flow *Flow) startUpdateTimer() {
	if !flow.hasTimer {
		flow.hasTimer = true
		flow.vm.path.scheduler.timers.Schedule(flow, flow.getTime()+guestTargetDelay)
	}
}

// HandleTimer implements timerwheel.Timer.
func (flow *Flow) HandleTimer() {
	flow.hasTimer = false
	switch {
	case flow.updateCost == 0:
	case flow.getTime() < flow.updatedAt+flow.vm.path.smoothedRoundTrip+updateTimeout && !flow.vm.isOvertaken(flow.updatedAt):
		flow.startUpdateTimer()
	default:
		if !flow.vm.isOvertaken(flow.updatedAt) {
			flow.vm.path.RequestProbe()
		}
		flow.endUpdate()
	}
}

func (flow *Flow) setUnansweredCost(dataCost, updateCost int32) {
	increment := int(dataCost-flow.dataCost) + int(updateCost-flow.updateCost)
	flow.dataCost, flow.updateCost = dataCost, updateCost
	flow.vm.unansweredCost += increment
	if increment < 0 {
		flow.vm.requestTurn()
	}
}

// HandleAck takes the guest's acknowledgment of size new bytes. Submit must follow.
func (flow *Flow) HandleAck(size int) {
	vm := flow.vm
	vm.answeredSentAt, vm.probingFlow = max(vm.answeredSentAt, flow.oldestSentAt), nil
	flow.isOvertaken, flow.timedOutSentAt = false, 0
	if flow.markedSize > 0 {
		flow.markedSize = max(0, flow.markedSize-int32(size))
		if flow.markedSize == 0 {
			vm.path.recordDelivery(flow.markedPosition, flow.markedAt)
		}
	}
	if flow.pipeSize == 0 {
		return
	}
	ackDelay := shortAckDelay
	if flow.pipeSize < 2*int32(flow.sendSegmentSize) {
		ackDelay = longAckDelay
	}
	cost := int(flow.dataCost) * min(size, int(flow.pipeSize)) / int(flow.pipeSize)
	vm.adjustWindow(cost, flow.oldestSentAt, ackDelay)
	vm.requestTurn()
}

// HandleData takes the arrival of new data or a FIN, which answers the flow's window updates.
func (flow *Flow) HandleData() {
	if flow.updateCost > 0 {
		flow.endUpdate()
	}
}

func (flow *Flow) endUpdate() {
	flow.vm.adjustWindow(int(flow.updateCost), flow.updatedAt, 0)
	flow.setUnansweredCost(flow.dataCost, 0)
}

// HandleTimeout takes an expiry of the connection's retransmission timer. Submit must follow.
func (flow *Flow) HandleTimeout() {
	flow.checkMTU()
	flow.timedOutSentAt = cmp.Or(flow.timedOutSentAt, flow.oldestSentAt)
	flow.vm.shrinkWindow(int(flow.dataCost))
	if flow.vm.probingFlow == flow {
		flow.vm.probingFlow = nil
	}
}

// AllowProbe reports whether the connection may send a tail loss probe. If all timers of a VM expire
// together, the guest has a long queue or is unreachable, and one connection's probe suffices to find
// out. An answer to later data shows that the connection's own data has left the queues (RFC 8985).
func (flow *Flow) AllowProbe() bool {
	flow.checkMTU()
	vm := flow.vm
	// Beside a backlog, a needless probe would delay other connections' data.
	mayBeDelayedAck := vm.hasBacklog() && flow.getTime()-flow.latestSentAt < shortAckDelay+vm.path.smoothedRoundTrip
	if flow.latestSentAt < vm.answeredSentAt {
		flow.isOvertaken = true
		return !mayBeDelayedAck
	}
	if vm.probingFlow == nil {
		vm.probingFlow = flow
		vm.path.RequestProbe()
	}
	return vm.probingFlow == flow
}
