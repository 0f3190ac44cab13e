package tcp

import (
	"math/bits"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

const (
	// maxSegmentInterval is the longest outage per unacknowledged segment that allows a window of one
	// segment. BBR then waits for 4/3 of it at worst.
	maxSegmentInterval = 1200 * time.Millisecond
	// smallWindowTimeout ends smallRepairWindow for a guest that only resembles Linux, and never fills it.
	smallWindowTimeout = time.Minute
	// maxStall is the promised time from a resume to the guest's next data.
	maxStall = 2 * time.Second
	// maxHoldTime bounds the repeats of a request, and the wait for a guest that is overdue to fill smallRepairWindow.
	maxHoldTime = time.Second
	// requestRoundTripCount is the time from a request to the guest's next full flight, in round trips.
	requestRoundTripCount = 6
	// maxTimeoutMeasurement bounds the wait for the two transmissions that show the guest's timeout.
	maxTimeoutMeasurement = time.Second
	// guestTimerLatency is the time in which a guest runs the timers that a step of its clock has expired.
	// One that is short of CPU time may need maxGuestTimerLatency.
	guestTimerLatency    = 20 * time.Millisecond
	maxGuestTimerLatency = 400 * time.Millisecond
	// maxRepairAttemptCount bounds the probes, and then the repairs that cause no progress.
	maxRepairAttemptCount = 8
	// On a lossy path, each interval of the backoff is divided among lossyAttemptFactor attempts.
	lossyAttemptFactor = 4
	// unreachableCount exceeds the backoff that Linux's default tcp_retries2 allows.
	unreachableCount = 16
)

// runTimer handles an expired deadline. isInTransit means that the packets from attemptedAt may still wait in a queue.
func (r *guestTimerRepair) runTimer(isInTransit bool, now time.Duration) {
	if isInTransit {
		// All connections of a host begin their repairs together, so their repeats would multiply that queue.
		r.deadline = now + min(max(minProbeTimeout, (now-r.attemptedAt)/4), MaxRetransmissionTimeout)
	} else {
		r.deadline, r.isDue = 0, true
	}
}

func (r *guestTimerRepair) getAttemptFactor() uint8 {
	if r.followsLoss {
		return lossyAttemptFactor
	}
	return 1
}

func (r *guestTimerRepair) startAttemptTimer(now time.Duration) {
	factor := r.getAttemptFactor()
	r.deadline = now + min(repeatInterval<<(r.attemptCount/factor), MaxRetransmissionTimeout/time.Duration(factor))
	r.attemptCount++
	r.attemptedAt = now
}

// isUrgent reports whether the guest may be waiting for advance. Other probes wait for an Allowance.
func (r *guestTimerRepair) isUrgent(isAckDue bool) bool {
	if r.phase == repairProbing {
		return (r.attemptCount == 0 && isAckDue) || (r.attemptCount > 0 && r.isDue && r.followsLoss)
	}
	return r.isDue
}

// advance performs the step that is due. It precedes the data and the ACK of a Flush.
func (r *guestTimerRepair) advance(conn repairConn, isUrgent bool, now time.Duration) {
	view := conn.getRepairView()
	r.isDue = false
	switch {
	case r.phase == repairAnswered && r.isEchoOnly:
		// The ACK covers new data, so it ends the guest's backoff, and the guest retransmits any lost data by itself.
		r.guestNext = view.next
		r.releaseAck(conn, &view, 0, now)
	case r.phase == repairAnswered:
		if window, isChosen := r.chooseWindow(conn, &view, now); isChosen {
			r.releaseAck(conn, &view, window, now)
		}
	case r.phase == repairResampled:
		// A loss or a delay of this ACK lowers the new rate sample too.
		r.window = 0
		r.releaseAck(conn, &view, view.write.mss, now)
	case r.phase == repairResampling && r.attemptCount == maxResamplingCount:
		r.releaseAck(conn, &view, r.chooseFallbackWindow(&view), now)
	case r.phase == repairResampling:
		r.acknowledgeRequestedData(conn, &view, now)
	case r.phase == repairRequesting && r.attemptCount >= maxRequestCount && now-r.answeredAt >= maxHoldTime:
		r.enterPhase(repairAnswered)
	case r.phase == repairReleased && !r.hasLostGuestData(&view):
		r.repeatRelease(conn, &view, now)
	case r.phase == repairReleased && r.attemptCount < maxRepairAttemptCount:
		r.repeatLostDataRepair(conn, &view, now)
	case r.phase == repairReleased || r.attemptCount >= maxRepairAttemptCount*r.getAttemptFactor():
		r.phase = repairFinished
		conn.requestAck(0)
	case r.maySkipProbe && !isUrgent && (view.hasBacklog || view.hasDataInFlight):
		r.deadline = now + minGuestTimeout
	default:
		r.probeGuest(conn, &view, now)
	}
	r.maySkipProbe = false
	if r.isDue {
		r.advance(conn, true, now) // The step has entered another phase.
	}
}

func (r *guestTimerRepair) probeGuest(conn repairConn, view *repairView, now time.Duration) {
	if r.phase == repairRequesting {
		r.requestSegment(conn, view, now)
	}
	conn.emitRepairProbe(r.getProbeSize(), now)
	r.startAttemptTimer(now)
}

// isSenderLinux excludes gVisor, which has Linux's options, but no IP identification, and cuts no retransmission to the window.
func (r *guestTimerRepair) isSenderLinux(view *repairView) bool {
	return view.isGuestLinux && r.identification != 0
}

// chooseWindow reverts the guest's backoff if that is needed, and returns the window for its next transmission,
// or 0 for no limit. It reports false if it must first see the guest's timer, or request a segment.
func (r *guestTimerRepair) chooseWindow(conn repairConn, view *repairView, now time.Duration) (window seqnum.Size, isChosen bool) {
	mss := view.write.mss
	segmentCount := time.Duration((r.guestUnacknowledged.Size(view.next) + mss - 1) / mss)
	isLinux, hasLostData := r.isSenderLinux(view), r.hasLostGuestData(view)
	// After the small window, the guest's rate may be low already, and a request would make it send full segments.
	mayRequest := isLinux && view.hasSACK && r.requestCount == 0 && r.window != smallRepairWindow
	outage := r.elapsed
	if !r.hasRetransmission && !hasLostData {
		outage -= r.idleTime
	}
	isSampled := r.isRateSampled(view) || r.risksStallAfterLoss(view, outage, segmentCount)
	switch {
	case outage < minGuestTimeout:
		return 0, true
	case view.window <= smallRepairWindow:
		// No request gets a segment, and the guest's persist timer, which the small window needs, backs off until the window opens.
		if hasLostData {
			r.prepareRetransmission(conn, view, now)
		}
		return mss, true
	case r.followsLoss && !hasLostData && !r.hasSentForRequest && r.isPacingDelayTolerable(view, outage):
		return mss, true
	case r.followsLoss && mayRequest && (r.hasTimedOut || hasLostData):
		// Unlike the small window, a request costs a guest without BBR only a round trip.
		r.beginRequest()
		return 0, false
	case (r.hasSentForRequest || r.hasVoidReports()) && segmentCount > 0 && r.hasShortTimeout(view):
		return smallRepairWindow, true
	case hasLostData:
		r.prepareRetransmission(conn, view, now)
		// After an ACK for a part of a flight, the rate of the retransmissions includes the outage too.
		isRetransmissionSampled := view.write.isContinuedBy(view.next, view.sendUnacknowledged) || (segmentCount > 0 && view.write.hasSentBulk)
		if isRetransmissionSampled && isLinux && (r.requestCount == 0 || (r.followsLoss && r.requestCount == 1)) {
			return smallRepairWindow, true
		}
		return 0, true
	case !isSampled && r.followsLoss && segmentCount > 0:
		return mss, true
	case !isSampled:
		return 0, true
	case segmentCount == 0:
		return r.chooseWindowWithoutFlight(view, now)
	}
	segmentInterval := outage / segmentCount
	if r.isPacingDelayTolerable(view, outage) || !isLinux {
		return mss, true
	}
	r.deadline = r.answeredAt + maxTimeoutMeasurement
	// The measurement cannot change a small window that an earlier outage has left.
	isMeasured := r.timeoutBound != 0 || now >= r.deadline || (r.window == smallRepairWindow && view.hasTimestamps)
	if mayRequest && (r.hasTimedOut || isMeasured) {
		r.beginRequest()
		return 0, false
	}
	if segmentInterval <= maxSegmentInterval {
		return mss, true
	}
	// The small window costs the guest's timeout, which the echo or else revertBackoff frees of its backoff.
	if r.isRevertDue {
		r.revertBackoff(conn, view, r.guestUnacknowledged, now)
	}
	if r.timeoutBound != 0 && r.timeoutBound < min(segmentInterval, r.getMaxPersistTime(now)) {
		return smallRepairWindow, true
	}
	return mss, isMeasured
}

// risksStallAfterLoss reports whether a flight that may have been sent in loss recovery would make BBR wait for over
// maxSegmentInterval. The reports of a request add about one delivered segment for each timeout to its rate sample.
func (r *guestTimerRepair) risksStallAfterLoss(view *repairView, outage, segmentCount time.Duration) bool {
	if view.hasSACK {
		segmentCount += time.Duration(getMaxBackoff(outage))
	}
	return r.followsLoss && r.hasTimedOut && outage > segmentCount*maxSegmentInterval
}

// isPacingDelayTolerable reports whether a window of one segment costs BBR less time than a request would.
// The guest's rate sample counts only the segments that have had no SACK.
func (r *guestTimerRepair) isPacingDelayTolerable(view *repairView, outage time.Duration) bool {
	start, mss := r.guestUnacknowledged, view.write.mss
	if view.fragmentEnd.InRange(start, view.next+1) {
		start = view.fragmentEnd
	}
	segmentCount := time.Duration((start.Size(view.next) + mss - 1) / mss)
	requestTime := min(max(minGuestTimeout, requestRoundTripCount*r.roundTrip), maxSegmentInterval)
	return outage < segmentCount*requestTime
}

// getMaxPersistTime returns the longest timeout with which the small window ends within maxStall of the resume.
// The probe and that window's data take a round trip each, and Linux's timers expire up to an eighth late.
func (r *guestTimerRepair) getMaxPersistTime(now time.Duration) time.Duration {
	return (maxStall - (now - r.answeredAt) - 2*r.roundTrip) * 8 / 9
}

// hasShortTimeout reports whether the small window would cost the guest less than 2 s. With timestamps,
// the ACK for its retransmission ends its backoff.
func (r *guestTimerRepair) hasShortTimeout(view *repairView) bool {
	return view.hasTimestamps && r.hasTimedOut && r.timeoutBound != 0 && r.timeoutBound < maxStall
}

// chooseFallbackWindow follows a SACK for which no retransmission has arrived.
func (r *guestTimerRepair) chooseFallbackWindow(view *repairView) seqnum.Size {
	if r.hasShortTimeout(view) {
		return smallRepairWindow
	}
	return view.write.mss
}

// chooseWindowWithoutFlight waits for the guest's timers, since only they show that the outage has lost the last ACK.
func (r *guestTimerRepair) chooseWindowWithoutFlight(view *repairView, now time.Duration) (window seqnum.Size, isChosen bool) {
	if view.write.isRunOpen(view.next) {
		window = view.write.mss
	}
	end := r.answeredAt + guestTimerLatency
	wouldHaveSent := view.write.isLastSegmentFull && view.next.Add(view.write.mss).LessThanEq(view.advertisedEdge)
	isClientWaiting := r.isHoldingData() && view.hasBacklog
	if wouldHaveSent && !isClientWaiting {
		end = r.answeredAt + maxGuestTimerLatency
	}
	r.deadline = min(end, now+guestTimerLatency)
	return window, now >= end || r.idleTime >= recentActivityPeriod
}

// releaseAck acknowledges all data, with the guest's current timestamp.
func (r *guestTimerRepair) releaseAck(conn repairConn, view *repairView, window seqnum.Size, now time.Duration) {
	if r.hasVoidReports() && window != 0 && window < r.window {
		// The guest may have had an earlier release. Without a higher acknowledgment number, Linux shrinks a window only to zero.
		conn.emitRepairAck(repairAck{acknowledgment: view.next, timestampEcho: r.timestamp, hasTimestampEcho: true}, now)
	}
	if r.window == 0 || (window != 0 && window < r.window) {
		r.window = window
	}
	hasLostData := r.hasLostGuestData(view)
	isAckRequested := r.window != 0 || r.hasRetransmission || hasLostData
	conn.endAckHold(r.timestamp, isAckRequested, now)
	if isAckRequested {
		conn.requestAck(shortRepeatCount)
	}
	// A guest that misses this ACK and its repeats waits for a timer that has backed off.
	r.isAckUnconfirmed = isAckRequested && view.hasLossSince(r.lastData)
	if r.window == 0 && !hasLostData && !r.isAckUnconfirmed {
		r.phase = repairFinished
		return
	}
	r.phase = repairReleased
	r.reliesOnReports = r.followsLoss && r.requestCount > 0 && !r.hasSentForRequest && !hasLostData && r.window > smallRepairWindow && r.hasShortTimeout(view)
	r.attemptCount = 0
	r.segmentsLeft = 2
	r.exactAckEnd = now + exactAckPeriod
	r.releasedAt, r.windowEnd = now, now+r.getWindowTimeout(now)
	r.deadline = r.windowEnd
	if r.isAckUnconfirmed {
		r.sendNext, r.releaseTimestamp = view.sendNext, conn.advanceTimestamp(now)
		r.deadline, r.attemptedAt = now+repeatInterval, now
	}
	if hasLostData {
		r.deadline, r.attemptedAt = now+MaxRetransmissionTimeout, now
	}
}

// mayAwaitPersistTimer reports whether the guest may be waiting behind the small window. An idle guest needs that window until
// it writes. But one that has sent for a request is not idle, and after an interrupted release its persist timer is unknown.
func (r *guestTimerRepair) mayAwaitPersistTimer() bool {
	return r.window == smallRepairWindow && (r.hasSentForRequest || r.interruptedAt != 0)
}

// getWindowTimeout returns how long the guest may leave the window unused.
func (r *guestTimerRepair) getWindowTimeout(now time.Duration) time.Duration {
	if r.mayAwaitPersistTimer() {
		return min(max(r.getMaxPersistTime(now), maxHoldTime/2), maxHoldTime)
	}
	return smallWindowTimeout
}

// repeatRelease handles a guest without lost data that has sent none since the release. It repeats the
// ACK until the guest has confirmed it, and then keeps the window until windowEnd.
func (r *guestTimerRepair) repeatRelease(conn repairConn, view *repairView, now time.Duration) {
	maxAttemptCount := maxRepairAttemptCount * r.getAttemptFactor()
	if !view.hasTimestamps {
		maxAttemptCount = lossyAttemptFactor // The probe's answer confirms nothing.
	}
	r.isAckUnconfirmed = r.isAckUnconfirmed && r.attemptCount < maxAttemptCount
	switch {
	case r.isAckUnconfirmed:
		window := view.window
		if r.window != 0 {
			window = min(window, r.window)
		}
		conn.emitRepairAck(repairAck{acknowledgment: view.next, window: window}, now)
		r.probeGuest(conn, view, now)
	case r.window == 0:
		r.phase = repairFinished
	case now < r.windowEnd:
		r.deadline, r.attemptedAt = r.windowEnd, 0
	case r.mayAwaitPersistTimer():
		conn.requestAck(shortRepeatCount)
		r.window, r.windowEnd = view.write.mss, now+smallWindowTimeout
		r.deadline, r.attemptedAt = r.windowEnd, 0
	default:
		conn.requestAck(shortRepeatCount)
		r.phase = repairFinished
	}
}

// repeatLostDataRepair handles a guest that has not retransmitted its lost data since the release.
func (r *guestTimerRepair) repeatLostDataRepair(conn repairConn, view *repairView, now time.Duration) {
	conn.requestAck(0)
	r.revertBackoff(conn, view, view.next, now)
	if r.window != 0 && !r.hasSentForRequest {
		r.window = view.write.mss // Not every guest cuts a retransmission to the window.
	}
	r.deadline, r.attemptedAt = now+MaxRetransmissionTimeout, now
	r.attemptCount++
	// The guest may ignore ICMP.
	if view.hasSACK && r.isSenderLinux(view) && r.requestCount < maxRequestCount {
		r.guestUnacknowledged = view.next
		r.beginRequest()
	}
}

// prepareRetransmission precedes the release for a guest with lost data. An ACK for a whole segment, with a current echo,
// ends its backoff and makes it retransmit. Only other guests get ICMP errors, which fail a socket with IP_RECVERR.
func (r *guestTimerRepair) prepareRetransmission(conn repairConn, view *repairView, now time.Duration) {
	if !view.hasTimestamps || r.guestUnacknowledged.Size(view.next) < view.write.mss {
		r.revertBackoffAfterLostAcks(conn, view)
		r.revertBackoff(conn, view, r.guestUnacknowledged, now)
	}
}

// revertBackoffAfterLostAcks covers the values that SND.UNA has if the outage has lost the last ACKs. Linux merges
// small segments when it retransmits them. An ACK for a part of such a segment restarts no timer, and makes it ignore ICMP errors.
func (r *guestTimerRepair) revertBackoffAfterLostAcks(conn repairConn, view *repairView) {
	for _, acknowledgment := range view.earlierAcks {
		if acknowledgment.InRange(view.next-seqnum.Value(view.write.mss)+1, r.guestUnacknowledged) {
			conn.emitUnreachable(acknowledgment, getMaxBackoff(r.elapsed))
		}
	}
}

// revertBackoff sends ICMP errors for the guest's segment at sequence. If that is its SND.UNA, each
// reverts one doubling of its timeout, and it retransmits once that has passed (RFC 6069).
func (r *guestTimerRepair) revertBackoff(conn repairConn, view *repairView, sequence seqnum.Value, now time.Duration) {
	count := unreachableCount
	// Without timestamps, lastData can be the start of a pause that followed a cut.
	if view.hasTimestamps {
		count = getMaxBackoff(2 * (now - r.lastData))
	}
	conn.emitUnreachable(sequence, count)
	r.isRevertDue = false
}

// getMaxBackoff returns how often a guest's timeout can have doubled in outage.
func getMaxBackoff(outage time.Duration) int {
	return min(bits.Len64(uint64(outage/minGuestTimeout)), unreachableCount)
}
