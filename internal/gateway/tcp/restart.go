package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// A restart repairs the guest's sender after an outage: a pause, or a cut between gateway and host.
// If the guest's clock ran in it, or was stepped after it, the outage harms the guest in three ways:
//
//   - Data that was lost waits for a retransmission timer that has backed off.
//   - The first ACK is an RTT sample of the whole outage, unless it covers a retransmission and echoes a current timestamp.
//   - The first ACK for N segments tells BBR that the path delivers N segments per outage. Linux sends
//     its next burst at once, and then waits for the burst's size divided by that rate. No packet shortens that wait.
//
// So the connection holds its acknowledgment number at an old value, which the guest ignores, while
// data flows in both directions. A probe makes the guest state its SND.NXT and its clock, and
// chooseWindow then selects the repair. journal/linux-guest-timers.md has the measurements.

const (
	// minGuestTimeout is Linux's shortest retransmission timeout. A shorter outage needs no repair.
	minGuestTimeout = 200 * time.Millisecond
	// MaxReachableAge is the longest silence before a pause in which no timer of the guest can have backed off.
	MaxReachableAge = minGuestTimeout
	// maxUnprobedPause is the longest pause after which an idle connection needs no probe. A guest can run unheard
	// in a pause, and its next retransmission is then up to the pause's length and one timeout away.
	maxUnprobedPause = 1500 * time.Millisecond
	// maxSampledDelay is the longest wait in a host's queue that may be a guest's RTT sample. Its timeout is then about as long.
	maxSampledDelay = time.Second
	// maxHeldAckDistance bounds the distance from the held ACK to the window's edge. Netfilter passes a
	// packet with an older ACK without tracking its data, and may then take all later packets for invalid.
	maxHeldAckDistance = 66000
	// maxSegmentInterval is the longest outage per unacknowledged segment that allows a window of one
	// segment. BBR then waits for 4/3 of it at worst.
	maxSegmentInterval = 1200 * time.Millisecond
	// smallRestartWindow takes 0.52 s at BBR's lowest rate, which is 0.75 segments in 16.8 s. Linux cuts a
	// retransmission to it at once, but new data only after a retransmission timeout, at its persist timer.
	smallRestartWindow = 32
	// smallWindowTimeout ends that window for a guest that only resembles Linux, and never fills it.
	smallWindowTimeout = time.Minute
	// exactAckPeriod covers an ACK and its shortRepeatCount repeats.
	exactAckPeriod = 100 * time.Millisecond
	// maxTimeoutMeasurement bounds the wait for the two transmissions that show the guest's timeout.
	maxTimeoutMeasurement = time.Second
	// guestTimerLatency is the time in which a guest runs the timers that a step of its clock has expired.
	// One that is short of CPU time may need maxGuestTimerLatency.
	guestTimerLatency    = 20 * time.Millisecond
	maxGuestTimerLatency = 400 * time.Millisecond
	// maxRestartAttemptCount bounds the probes, and then the repairs that cause no progress.
	maxRestartAttemptCount = 8
	// unreachableCount exceeds the backoff that Linux's default tcp_retries2 allows.
	unreachableCount = 16
)

type restartPhase uint8

const (
	// restartProbing holds the ACK until the guest has answered.
	restartProbing restartPhase = iota
	// restartAnswered holds it until chooseWindow has a result.
	restartAnswered
	// restart_sack.go holds it in these three phases.
	restartRequesting
	restartResampling
	restartResampled
	// restartReleased lasts until the guest's data shows that the repair has worked.
	restartReleased
)

type restart struct {
	phase        restartPhase
	attemptCount uint8
	// isEchoOnly means that the ACK only waits for a current timestamp. No repair follows, and so no ICMP error.
	isEchoOnly bool
	// isDue asks for advanceRestart. RunTimers sets it at deadline, unless that is 0.
	isDue    bool
	deadline time.Duration
	// attemptedAt is the time of the packets that deadline would repeat, or 0.
	attemptedAt time.Duration

	// heldAcknowledgment is the start of the guest's last write if possible, and otherwise the last ACK.
	heldAcknowledgment seqnum.Value
	// isHeldAckUnsafe means that the guest may not have that ACK, and would sample its rate. Data then waits for the answer.
	isHeldAckUnsafe bool
	// sendNext is SND.NXT before the outage. Only a guest that runs again acknowledges more.
	sendNext seqnum.Value
	// lastData and dataTimestamp describe the guest's last new data before the outage.
	lastData      time.Duration
	dataTimestamp uint32
	// idleTime is the time from lastData to the pause, or 0 if the pause was not announced.
	idleTime time.Duration
	// previousRoundTrip is the shortest round trip before the outage.
	previousRoundTrip time.Duration
	// wasReachable means that the guest's packets arrived until the pause, so that no cut preceded it.
	wasReachable bool
	// maySkipProbe lasts until the first turn after a resume, whose data makes the guest answer too.
	maySkipProbe bool

	// guestUnacknowledged is an upper bound of the guest's SND.UNA. It is exact if hasTimedOut, which
	// takes a retransmission that cannot be the tail loss probe.
	guestUnacknowledged            seqnum.Value
	hasRetransmission, hasTimedOut bool
	// guestNext, answeredAt and elapsed are from the answer. elapsed is the time since lastData on the guest's clock.
	guestNext           seqnum.Value
	answeredAt, elapsed time.Duration

	// timestamp and identification are the newest in the guest's packets. A host's copy has an old IP identification.
	timestamp         uint32
	identification    uint16
	hasIdentification bool
	// timerTime is the time of the last transmission by a timer of the guest. timeoutBound is the
	// shortest interval between two of them, which is at least the guest's timeout, or else 0.
	timerTime, timeoutBound time.Duration
	isRevertDue             bool

	// requestCount counts the entries into restartRequesting, and requestedBlock is the segment that has ended the last one.
	requestCount   uint8
	requestedBlock header.SACKBlock
	// hasAcknowledgedGap means that the SACK for that segment may have moved SND.UNA beyond guestUnacknowledged.
	hasAcknowledgedGap bool

	// window, unless it is 0, limits the advertised window for the guest's next segmentsLeft segments.
	window       seqnum.Size
	segmentsLeft uint8
	// hasRecentFragment means that the guest has sent data beyond a gap since its answer.
	hasRecentFragment bool
	// From exactAckEnd on, packets with the small window acknowledge one byte less, because Linux restarts
	// its persist timer at each ACK that is not old.
	exactAckEnd time.Duration
}

func (r *restart) enterPhase(phase restartPhase) {
	r.phase = phase
	r.attemptCount = 0
	r.isDue = true
	r.deadline, r.attemptedAt = 0, 0
}

func (r *restart) startAttemptTimer(now time.Duration) {
	r.deadline = now + min(repeatInterval<<r.attemptCount, MaxRetransmissionTimeout)
	r.attemptCount++
}

func subtractTimestamps(later, earlier uint32) time.Duration {
	return time.Duration(int32(later-earlier)) * time.Millisecond
}

func (c *Conn) isHoldingAck() bool { return c.restart != nil && c.restart.phase != restartReleased }

func (c *Conn) isHoldingData() bool { return c.isHoldingAck() && c.restart.isHeldAckUnsafe }

// isHoldingSACK excludes SACKs whose RTT sample could be the whole outage, and would delay the persist timer.
func (c *Conn) isHoldingSACK() bool {
	return c.restart != nil && c.restart.window == smallRestartWindow && !c.restart.hasRecentFragment
}

func (c *Conn) getRestartDeadline() time.Duration {
	if c.restart == nil {
		return 0
	}
	return c.restart.deadline
}

func (c *Conn) runRestartTimer(now time.Duration) {
	switch r := c.restart; {
	case r == nil || r.deadline == 0 || now < r.deadline:
	case r.attemptedAt != 0 && c.owner.IsInTransit(r.attemptedAt):
		// All connections of a host restart together, so their repeats would multiply that queue.
		r.deadline = now + min(max(minProbeTimeout, (now-r.attemptedAt)/4), MaxRetransmissionTimeout)
	default:
		r.deadline, r.isDue = 0, true
	}
}

// isRestartUrgent reports whether the guest may be waiting for advanceRestart. Other probes wait for an Allowance.
func (c *Conn) isRestartUrgent() bool {
	r := c.restart
	if r != nil && r.phase == restartProbing {
		return r.attemptCount == 0 && (c.receive.isAckDue || c.receive.isSACKDue)
	}
	return r != nil && r.isDue
}

// beginRestart holds the ACK, because an outage may have begun. It returns nil if the guest has no sender to repair.
func (c *Conn) beginRestart() *restart {
	// A listener with SYN cookies could take a probe for the handshake's last ACK.
	if c.state != stateSynchronized || !c.isGuestEstablished || c.receive.hasFin {
		return nil
	}
	if !c.isHoldingAck() {
		acknowledged := c.receive.acknowledged
		next := &restart{
			heldAcknowledgment:  acknowledged,
			sendNext:            c.send.next,
			lastData:            c.receive.lastData,
			dataTimestamp:       c.write.timestamp,
			guestUnacknowledged: acknowledged,
			guestNext:           c.receive.next,
			timestamp:           c.timestamps.recent,
			previousRoundTrip:   c.send.roundTrip.minimum,
		}
		if c.write.start.LessThan(acknowledged) && c.write.start.Size(c.receive.advertisedEdge) <= maxHeldAckDistance {
			next.heldAcknowledgment = c.write.start
		}
		if previous := c.restart; previous != nil {
			next.window = previous.window
			next.guestNext = previous.guestNext
			next.previousRoundTrip = max(next.previousRoundTrip, previous.previousRoundTrip)
		}
		c.restart = next
	}
	if r := c.restart; r.hasAcknowledgedGap && !c.hasLostGuestData() {
		// The pause is in the rate sample of the gap, which a further request would not replace.
		r.guestUnacknowledged = c.getGapStart()
	} else {
		r.requestCount = 0
	}
	c.restart.hasRecentFragment, c.restart.isEchoOnly = false, false
	c.restart.enterPhase(restartProbing)
	return c.restart
}

// pauseRestart handles the announcement of a pause.
func (c *Conn) pauseRestart(now time.Duration) {
	wasHolding := c.isHoldingAck()
	if r := c.beginRestart(); r != nil {
		r.sendNext = c.send.next
		if !wasHolding {
			r.idleTime = now - r.lastData
			r.wasReachable = r.idleTime < minGuestTimeout
			r.isHeldAckUnsafe = r.wasReachable && c.isRateSampled() && r.heldAcknowledgment != c.write.start
		}
	}
}

// ConfirmReachable follows a Pause if other connections have heard the guest within MaxReachableAge before it.
// That spares an idle connection its probe after a short pause.
func (c *Conn) ConfirmReachable() {
	// A restart from an earlier outage still needs its answer.
	if r := c.restart; r != nil && r.lastData+r.idleTime == c.pausedAt {
		r.wasReachable = true
	}
}

// resumeRestart ends the restart of a connection that needs no repair.
func (c *Conn) resumeRestart(now time.Duration) {
	r, receive := c.restart, &c.receive
	if r == nil {
		return
	}
	mayBeUnacknowledged := r.idleTime < minGuestTimeout || receive.acknowledged != receive.next
	isShortPause := now != c.pausedAt && now-c.pausedAt < minGuestTimeout
	if now == c.pausedAt {
		r.idleTime = 0
	}
	// The result outlasts a second move that precedes the answer.
	r.wasReachable = r.wasReachable && now-c.pausedAt <= maxUnprobedPause
	switch {
	case r.hasRetransmission || r.window != 0 || (mayBeUnacknowledged && c.isRateSampled() && !isShortPause):
		receive.isAckDue = true
	case r.wasReachable:
		c.restart = nil
	default:
		r.maySkipProbe = true
	}
}

// isRateSampled reports whether BBR would take the delivery rate of the unacknowledged data for the path's.
func (c *Conn) isRateSampled() bool {
	return c.write.hasPartialAck && c.write.start.LessThan(c.restart.guestUnacknowledged)
}

// observeSegment takes each segment of the guest before it is processed.
func (c *Conn) observeSegment(in *incoming, now time.Duration) {
	const flagMask = header.TCPFlagSyn | header.TCPFlagRst | header.TCPFlagAck
	if c.state != stateSynchronized || c.receive.hasFin || in.flags&flagMask != header.TCPFlagAck {
		return
	}
	c.isGuestEstablished = true
	next, end := c.receive.next, in.getPayloadEnd()
	isNew := in.sequence.LessThanEq(next) && next.LessThan(end) && next != c.receive.edge
	isWindowProbe := in.sequence == next-1 && c.receive.acknowledged == next
	isDuplicate := len(in.payload) > 0 && end.LessThanEq(next) && !isWindowProbe
	switch r := c.restart; {
	case r == nil:
	case isNew || in.sequence.LessThan(next):
		r.exactAckEnd = now + exactAckPeriod
	case len(in.payload) > 0 && r.phase != restartProbing:
		r.hasRecentFragment = true
	}
	showsPause := (isNew || isDuplicate) && c.detectOutage(in, isNew, now)
	if c.isHoldingAck() {
		// In an open run, new data may instead be the tail loss probe for earlier data whose ACK was lost.
		mayBeLossProbe := c.write.isRunOpen(next) && !c.write.hasFilledWindow && c.restart.idleTime < minGuestTimeout
		if isNew && c.receive.acknowledged == next && (showsPause || !mayBeLossProbe) {
			c.measureOutageFrom(in)
		}
		c.recordTransmission(in, isDuplicate, now)
		c.checkAnswer(in, now)
	}
	if isNew {
		c.handleNewData(in, now)
	}
}

// detectOutage begins a restart if in, which is new data or else a duplicate, shows an outage. It reports whether it has.
func (c *Conn) detectOutage(in *incoming, isNew bool, now time.Duration) bool {
	// During a repair, a duplicate is its own effect on a guest that has missed an ACK.
	mayBeginRepair := c.restart == nil || c.restart.isEchoOnly || (isNew && !c.isHoldingAck())
	needsRepair := mayBeginRepair && c.showsUnannouncedPause(in, isNew, now)
	needsEcho := isNew && c.restart == nil && c.timestamps.isEnabled && c.getRelativeDelay(in, now)-c.write.baseDelay > maxSampledDelay
	if (!needsRepair && !needsEcho) || c.owner.GetMinTimeout() != 0 {
		return false
	}
	c.beginRestart().isEchoOnly = !needsRepair
	c.receive.isAckDue = true
	return true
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

// measureOutageFrom takes the first segment of a flight. The guest was idle before it, not interrupted.
func (c *Conn) measureOutageFrom(in *incoming) {
	r := c.restart
	r.dataTimestamp = in.timestamp
	r.idleTime = 0
	if !c.timestamps.isEnabled {
		r.lastData = max(r.lastData, c.pausedAt)
	}
}

// recordTransmission learns the guest's SND.UNA and retransmission timeout while the ACK is held.
func (c *Conn) recordTransmission(in *incoming, isDuplicate bool, now time.Duration) {
	r := c.restart
	isCopy := r.hasIdentification && int16(in.identification-r.identification) <= 0
	if !isCopy {
		r.identification = in.identification
		r.hasIdentification = true
		if len(in.payload) > 0 {
			c.observeRequestedData(in, now)
		}
	}
	// Without timestamps, only the arrival after the answer dates a transmission.
	sentAt, isTimerDriven := now, isDuplicate && r.phase == restartAnswered
	if c.timestamps.isEnabled {
		if subtractTimestamps(in.timestamp, r.timestamp) > 0 {
			r.timestamp = in.timestamp
		}
		isDuplicate = isDuplicate && subtractTimestamps(in.timestamp, c.write.timestamp) >= minGuestTimeout/2
		sentAt = subtractTimestamps(in.timestamp, r.dataTimestamp)
		// After a step of the clock, the first transmission may be a tail loss probe with new data.
		isTimerDriven = isDuplicate || (len(in.payload) > 0 && sentAt-r.idleTime >= minGuestTimeout)
	}
	if isDuplicate {
		mayBeLossProbe := !r.hasRetransmission && in.getPayloadEnd().Size(c.receive.next) < c.write.mss
		r.hasTimedOut = r.hasTimedOut || (!mayBeLossProbe && !isCopy)
		r.hasRetransmission = true
		if in.sequence.LessThan(r.guestUnacknowledged) {
			r.guestUnacknowledged = in.sequence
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
	r.isRevertDue = !c.timestamps.isEnabled
}

// checkAnswer ends the probing if the guest has sent in after the outage, and so after all that it sent in it.
func (c *Conn) checkAnswer(in *incoming, now time.Duration) {
	r := c.restart
	// Below RCV.NXT, it is an old one, or Linux has sent it at the edge of a window that a repair has shrunk.
	isBareAck := len(in.payload) == 0 && (c.receive.next.LessThanEq(in.sequence) || c.reportsProbe(in))
	if r.phase == restartAnswered || (r.phase == restartRequesting && isBareAck && c.reportsProbe(in)) {
		r.enterPhase(restartAnswered)
	}
	if r.phase != restartProbing {
		return
	}
	// An ACK for earlier data may be a delayed ACK from the outage.
	answersProbe := isBareAck && r.attemptCount > 0 && in.acknowledgment.LessThanEq(c.send.unacknowledged)
	if !answersProbe && !r.sendNext.LessThan(in.acknowledgment) {
		if isBareAck && r.attemptCount == 1 {
			r.attemptCount = 0
		}
		return
	}
	r.enterPhase(restartAnswered)
	if end := in.getPayloadEnd(); r.guestNext.LessThan(end) {
		r.guestNext = end
	}
	r.answeredAt = now
	r.elapsed = now - r.lastData
	r.isRevertDue = !c.timestamps.isEnabled
	if c.timestamps.isEnabled {
		r.elapsed = min(r.elapsed, subtractTimestamps(in.timestamp, r.dataTimestamp))
		c.write.baseDelay = c.getRelativeDelay(in, now)
	}
}

func (c *Conn) handleNewData(in *incoming, now time.Duration) {
	receive, r := &c.receive, c.restart
	edge := receive.advertisedEdge
	if r != nil && r.window != 0 {
		edge = receive.acknowledged.Add(r.window)
	}
	// A delayed ACK would leave the end of a write unacknowledged for most of the time, and so at most pauses.
	if c.write.addSegment(in, receive, edge) {
		receive.isAckDue = true
	}
	switch {
	case r == nil:
	case r.phase != restartReleased:
		// This data replaces the rate sample of an earlier outage, unless it is a part of what that has lost.
		if r.guestNext.LessThanEq(in.getPayloadEnd()) {
			r.window = 0
		}
	case r.window != 0 && r.segmentsLeft > 1 && !r.guestNext.LessThan(in.getPayloadEnd()):
		r.segmentsLeft--
		r.deadline = now + MaxRetransmissionTimeout
		receive.isAckDue = true
	case r.window == smallRestartWindow:
		receive.isAckDue = true
		r.heldAcknowledgment, r.guestUnacknowledged, r.timestamp = receive.acknowledged, receive.acknowledged, in.timestamp
		r.awaitValidSample(now)
	default:
		receive.isAckDue = true
		c.restart = nil
	}
}
