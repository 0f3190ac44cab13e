package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// segmentKind classifies the payload of a guest's segment.
type segmentKind uint8

const (
	// segmentOther has no payload, is a window probe, or lies beyond a gap or the window.
	segmentOther segmentKind = iota
	// segmentNew includes the byte at RCV.NXT.
	segmentNew
	// segmentDuplicate lies entirely below RCV.NXT.
	segmentDuplicate
)

// handleSegment takes each segment of the guest before the Conn processes it. showsOutage means that
// the segment has begun the repair. It reports whether the segment is the answer to a probe.
func (r *guestTimerRepair) handleSegment(view *repairView, in *incoming, kind segmentKind, showsOutage bool, now time.Duration) (isAnswer bool) {
	switch {
	case kind == segmentNew || in.sequence.LessThan(view.next):
		r.exactAckEnd = now + exactAckPeriod
	case len(in.payload) > 0 && r.phase != repairProbing:
		r.hasRecentFragment = true
	case view.next.LessThan(in.sequence):
		// A guest with data in flight runs no persist timer, and an old ACK would stop the host's copies of that data.
		r.exactAckEnd = now + exactAckPeriod
	}
	if !r.isHoldingAck() {
		if r.sendNext.LessThan(in.acknowledgment) || (in.hasTimestamp && subtractTimestamps(in.timestampEcho, r.releaseTimestamp) >= 0) {
			r.isAckUnconfirmed = false
		}
		if kind == segmentDuplicate {
			r.handleLateRetransmission(view, in)
		}
		return false
	}
	// In an open run, new data may instead be the tail loss probe for earlier data whose ACK was lost.
	mayBeLossProbe := view.write.isRunOpen(view.next) && !view.write.hasFilledWindow && r.idleTime < minGuestTimeout
	if kind == segmentNew && view.acknowledged == view.next && (showsOutage || !mayBeLossProbe) {
		r.measureOutageFrom(view, in)
	}
	r.recordTransmission(view, in, kind == segmentDuplicate, now)
	return r.checkAnswer(view, in, now)
}

// measureOutageFrom takes the first segment of a flight. The guest was idle before it, not interrupted.
func (r *guestTimerRepair) measureOutageFrom(view *repairView, in *incoming) {
	r.dataTimestamp = in.timestamp
	r.idleTime = 0
	if !view.hasTimestamps {
		r.lastData = max(r.lastData, view.pausedAt)
	}
}

// recordTransmission learns the guest's SND.UNA and retransmission timeout while the ACK is held.
func (r *guestTimerRepair) recordTransmission(view *repairView, in *incoming, isDuplicate bool, now time.Duration) {
	isCopy := r.hasIdentification && int16(in.identification-r.identification) <= 0
	if !isCopy {
		r.identification = in.identification
		r.hasIdentification = true
	}
	if len(in.payload) > 0 && !isCopy {
		r.observeRequestedData(in, isDuplicate, now)
	}
	// Without timestamps, only the arrival after the answer dates a transmission.
	sentAt, isTimerDriven := now, isDuplicate && r.phase == repairAnswered
	if view.hasTimestamps {
		if subtractTimestamps(in.timestamp, r.timestamp) > 0 {
			r.timestamp = in.timestamp
		}
		isDuplicate = isDuplicate && subtractTimestamps(in.timestamp, view.write.timestamp) >= minGuestTimeout/2
		sentAt = subtractTimestamps(in.timestamp, r.dataTimestamp)
		// After a step of the clock, the first transmission may be a tail loss probe with new data.
		isTimerDriven = isDuplicate || (len(in.payload) > 0 && sentAt-r.idleTime >= minGuestTimeout)
	}
	if isDuplicate {
		mayBeLossProbe := !r.hasRetransmission && in.getPayloadEnd().Size(view.next) < view.write.mss
		r.hasTimedOut = r.hasTimedOut || (!mayBeLossProbe && !isCopy)
		r.hasRetransmission = true
		if !isCopy {
			r.unreportedCount = min(r.unreportedCount+1, maxReportCount)
		}
		if in.sequence.LessThan(r.guestUnacknowledged) {
			r.guestUnacknowledged = in.sequence
		}
		if in.sequence == r.guestUnacknowledged && r.phase < repairResampling {
			r.firstSegment = header.SACKBlock{Start: in.sequence, End: in.getPayloadEnd()}
		}
	}
	if isCopy || !isTimerDriven {
		return
	}
	interval := sentAt - r.timerTime
	if r.timerTime != 0 && interval >= minGuestTimeout/2 && (r.timeoutBound == 0 || interval < r.timeoutBound) {
		r.timeoutBound = interval
	}
	r.timerTime = sentAt
	r.isRevertDue = !view.hasTimestamps
}

// checkAnswer ends the probing if the guest has sent in after the outage, and so after all that it sent in it.
func (r *guestTimerRepair) checkAnswer(view *repairView, in *incoming, now time.Duration) (isAnswer bool) {
	// Below RCV.NXT, it is an old one, or Linux has sent it at the edge of a window that a repair has shrunk.
	isBareAck := len(in.payload) == 0 && (view.next.LessThanEq(in.sequence) || r.reportsProbe(in))
	switch {
	case r.phase == repairAnswered:
		r.enterPhase(repairAnswered)
	case r.phase == repairRequesting && isBareAck && r.reportsProbe(in):
		r.handleRequestAnswer(view, in)
	}
	if r.phase != repairProbing {
		return false
	}
	// An ACK for earlier data may be a delayed ACK from the outage, so the next answer counts. But the Conn
	// discards an ACK below RCV.NXT, and every later answer would then acknowledge the same data.
	answersProbe := isBareAck && r.attemptCount > 0 && (in.acknowledgment.LessThanEq(view.sendUnacknowledged) || in.sequence.LessThan(view.next))
	if !answersProbe && !r.sendNext.LessThan(in.acknowledgment) {
		if isBareAck && r.attemptCount == 1 {
			r.attemptCount = 0
		}
		return false
	}
	r.roundTrip = view.minRoundTrip
	if r.attemptedAt != 0 {
		r.roundTrip = max(r.roundTrip, now-r.attemptedAt)
	}
	r.enterPhase(repairAnswered)
	if end := in.getPayloadEnd(); r.guestNext.LessThan(end) {
		r.guestNext = end
	}
	r.answeredAt, r.outageEnd = now, r.guestNext
	r.elapsed = now - r.lastData
	r.isRevertDue = !view.hasTimestamps
	if view.hasTimestamps {
		r.elapsed = min(r.elapsed, subtractTimestamps(in.timestamp, r.dataTimestamp))
	}
	return true
}

// handleNewData follows handleSegment for a segmentNew. It reports whether the segment needs an ACK at once.
func (r *guestTimerRepair) handleNewData(view *repairView, in *incoming, now time.Duration) (isAckDue bool) {
	switch {
	case r.isHoldingAck():
		// This data replaces the rate sample of an earlier outage, unless it is a part of what that has lost.
		if r.guestNext.LessThanEq(in.getPayloadEnd()) {
			r.window = 0
		}
		return false
	case r.window == smallRepairWindow && len(in.payload) != smallRepairWindow && (r.hasSentForRequest || r.followsLoss) && r.outageEnd.LessThanEq(in.sequence):
		// The guest may have sent this segment before the window shrank, and its rate sample then includes the outage.
		// The ACK for an older segment can be an RTT sample of the outage, after which the persist timer would take as long.
		r.segmentsLeft = 1
	case r.window != 0 && r.segmentsLeft > 1 && !r.guestNext.LessThan(in.getPayloadEnd()):
		r.segmentsLeft--
		r.windowEnd = now + MaxRetransmissionTimeout
		r.deadline = r.windowEnd
	case r.window == smallRepairWindow:
		r.heldAcknowledgment, r.guestUnacknowledged, r.timestamp = view.acknowledged, view.acknowledged, in.timestamp
		r.awaitValidSample(now)
	default:
		r.phase = repairFinished
	}
	return true
}
