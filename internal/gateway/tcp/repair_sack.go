package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// SACK blocks repair a Linux guest with BBR in three round trips, without ICMP, timestamps or any of its timers:
//
//	repairRequesting  a report of a duplicate (RFC 2883) opens its congestion window, and it sends a further segment at its old rate
//	repairResampling  the SACK for that segment is the low rate sample, and causes a small fast retransmission
//	repairResampled   the ACK for that retransmission replaces the sample with one of a round trip
//
// A guest that sends no further segment has no more data, or does not use BBR. chooseWindow then continues.

const (
	// maxRequestCount bounds the returns to repairRequesting, and maxResamplingCount the transmissions of the SACK.
	maxRequestCount    = 3
	maxResamplingCount = 4
	// A request that follows a loss has from minReportCount to maxReportCount packets.
	minReportCount, maxReportCount = 2, 8
	// requestProbeSize tells the answer to the probe of a request from earlier ones, since the guest reports it as a duplicate.
	requestProbeSize = 2
	// sampleMargin covers a round trip that the guest has measured with timestamps, in whole milliseconds.
	sampleMargin = 2 * time.Millisecond
)

// beginRequest needs the guest's exact SND.UNA in guestUnacknowledged. A higher value acts as a window of one segment.
func (r *guestTimerRepair) beginRequest() {
	r.requestCount++
	r.hasAcknowledgedGap = false
	r.enterPhase(repairRequesting)
}

// getFlightEnd returns the highest known value of the guest's SND.NXT.
func (r *guestTimerRepair) getFlightEnd(view *repairView) seqnum.Value {
	if r.hasLostGuestData(view) {
		return r.guestNext
	}
	return view.next
}

// requestSegment precedes a probe, whose answer shows that the guest has sent no further segment.
//
// That answer does not show a lost request, so after a loss each retransmission gets its own report. Linux counts
// each as a delivered packet, which also raises the low rate sample. It ignores more reports than retransmissions.
func (r *guestTimerRepair) requestSegment(conn repairConn, view *repairView, now time.Duration) {
	start := r.guestUnacknowledged
	window := min(start.Size(r.getFlightEnd(view))+view.write.mss, start.Size(view.edge))
	reportCount := uint8(1)
	if r.followsLoss && r.attemptCount == 0 {
		reportCount, r.unreportedCount = max(r.unreportedCount, minReportCount), 0
	}
	for range reportCount {
		conn.emitRepairAck(repairAck{acknowledgment: start, window: window, block: header.SACKBlock{Start: start - 1, End: start}}, now)
	}
}

// hasVoidReports reports whether the guest has retransmitted after the reports of requestSegment.
// Its rate sample counts deliveries only from that retransmission on, and would be one segment for the whole outage.
func (r *guestTimerRepair) hasVoidReports() bool {
	return r.followsLoss && r.requestCount > 0 && r.unreportedCount > 0
}

// handleLateRetransmission takes a duplicate after the release, which it may have crossed. It repeats the
// choice of the window if the guest has sent no new data since, so that hasVoidReports can still prevent the stall.
func (r *guestTimerRepair) handleLateRetransmission(view *repairView, in *incoming) {
	isCopy := int16(in.identification-r.identification) <= 0
	// A release that was delayed has an old echo, and the guest's persist timer then takes as long.
	isEchoRecent := subtractTimestamps(in.timestamp, r.timestamp) < MaxRetransmissionTimeout
	if !isCopy && r.reliesOnReports && isEchoRecent && view.next == r.outageEnd {
		r.unreportedCount, r.timestamp = 1, in.timestamp
		r.enterPhase(repairAnswered)
	}
}

func (r *guestTimerRepair) getProbeSize() int {
	if r.phase == repairRequesting {
		return requestProbeSize
	}
	return 1
}

// reportsProbe reports whether a bare ACK answers a probe of the current phase.
func (r *guestTimerRepair) reportsProbe(in *incoming) bool {
	if size := in.getDuplicateSize(); size != 0 {
		return int(size) == r.getProbeSize()
	}
	return r.attemptCount > 2 // A guest can disable its reports of duplicates.
}

// handleRequestAnswer takes the answer to a request for which no segment has arrived.
func (r *guestTimerRepair) handleRequestAnswer(view *repairView, in *incoming) {
	switch {
	case r.getFlightEnd(view).LessThan(in.sequence):
		r.guestNext, r.hasSentForRequest = in.sequence, true
	case view.lossAt > r.attemptedAt && r.attemptCount < maxRequestCount:
		return // The lost packet may be a retransmission for the request, so the timer repeats that.
	}
	r.enterPhase(repairAnswered)
}

// observeRequestedData takes each segment with data that the guest may have sent for a request or for the SACK.
func (r *guestTimerRepair) observeRequestedData(in *incoming, isDuplicate bool, now time.Duration) {
	switch {
	case r.phase == repairRequesting && r.guestUnacknowledged.LessThan(in.sequence):
		r.requestedBlock = header.SACKBlock{Start: in.sequence, End: in.getPayloadEnd()}
		r.hasSentForRequest = true
		r.enterPhase(repairResampling)
		r.awaitMinRoundTrip(now)
	case r.phase == repairResampling && !r.hasAcknowledgedGap && in.sequence == r.requestedBlock.End:
		r.requestedBlock.End = in.getPayloadEnd()
	case r.phase == repairResampling && r.hasAcknowledgedGap && in.sequence == r.gapStart:
		r.awaitValidSample(now)
	case r.phase == repairResampling && isDuplicate && in.sequence == r.guestUnacknowledged:
		// A timeout has followed the requested segment, so no SACK for that makes RACK mark the gap as lost.
		// The fallback's echo is current only now.
		r.attemptCount, r.isDue, r.deadline = maxResamplingCount, true, 0
	}
}

// awaitMinRoundTrip delays the next step. If the ACK or the SACK for a retransmission arrives within Linux's minimum
// round trip, which the path to the previous host may have set, it gives no rate sample, and RACK marks nothing as lost.
func (r *guestTimerRepair) awaitMinRoundTrip(now time.Duration) {
	r.isDue, r.deadline = false, now+min(r.previousRoundTrip, minGuestTimeout/2)+sampleMargin
}

// awaitValidSample delays the ACK that replaces the guest's rate sample.
func (r *guestTimerRepair) awaitValidSample(now time.Duration) {
	r.enterPhase(repairResampled)
	r.awaitMinRoundTrip(now)
	r.isHeldAckUnsafe, r.hasTimedOut = true, false // Data would open the window, also after a further pause.
}

// getGapStart leaves a gap of one byte before the requested segment, or else of the lost data.
//
// After a loss, that byte may have had a SACK. Linux would take the gap for reneging, and discard its rate
// samples until the recovery ends. The first segment has had none, so the gap is then its last byte.
func (r *guestTimerRepair) getGapStart(view *repairView) seqnum.Value {
	first, end := r.firstSegment, r.requestedBlock.Start
	switch {
	case view.next.LessThan(end):
		return view.next
	case r.followsLoss && first.Start == r.guestUnacknowledged && first.End.InRange(first.Start+1, end):
		return first.End - 1
	}
	return end - 1
}

// acknowledgeRequestedData reports only the requested segment. A SACK for an older one would be an RTT sample of the outage.
func (r *guestTimerRepair) acknowledgeRequestedData(conn repairConn, view *repairView, now time.Duration) {
	if !r.hasAcknowledgedGap {
		r.gapStart = r.getGapStart(view)
	}
	// With an old echo, the guest would take its timeouts for spurious, and then not retransmit the gap again.
	fields := repairAck{acknowledgment: r.gapStart, timestampEcho: r.timestamp, hasTimestampEcho: true}
	if fields.acknowledgment == r.guestUnacknowledged {
		// Without a higher acknowledgment number, Linux shrinks a window only to zero.
		conn.emitRepairAck(fields, now)
	}
	fields.window, fields.block = smallRepairWindow, r.requestedBlock
	conn.emitRepairAck(fields, now)
	r.hasAcknowledgedGap = true
	r.startAttemptTimer(now)
}
