package tcp

import (
	"encoding/binary"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/packet"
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
	guestTimerLatency = 20 * time.Millisecond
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
	// isDue asks for advanceRestart. RunTimers sets it at deadline, unless that is 0.
	isDue    bool
	deadline time.Duration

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
	// wasReachable means that the guest's packets arrived until the pause, so that no cut preceded it.
	wasReachable bool
	// maySkipProbe lasts until the first turn after a resume, whose data makes the guest answer too.
	maySkipProbe bool

	// guestUnacknowledged is an upper bound of the guest's SND.UNA. It is exact if hasTimedOut, which
	// takes a second retransmission, since the first may be a tail loss probe.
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
	r.deadline = 0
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
	if deadline := c.getRestartDeadline(); deadline != 0 && deadline <= now {
		c.restart.deadline = 0
		c.restart.isDue = true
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
			timestamp:           c.timestamps.recent,
		}
		if c.write.start.LessThan(acknowledged) && c.write.start.Size(c.receive.advertisedEdge) <= maxHeldAckDistance {
			next.heldAcknowledgment = c.write.start
		}
		if previous := c.restart; previous != nil {
			next.window = previous.window
		}
		c.restart = next
	}
	c.restart.requestCount = 0
	c.restart.hasRecentFragment = false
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
// That spares an idle connection its probe.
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
	showsPause := (isNew || isDuplicate) && !c.isHoldingAck() && c.showsUnannouncedPause(in, isNew, now) && c.owner.GetMinTimeout() == 0
	if showsPause {
		c.beginRestart()
		c.receive.isAckDue = true
	}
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

// showsUnannouncedPause reports whether in is the middle of a write that has timed out, or has waited in the host's queue.
func (c *Conn) showsUnannouncedPause(in *incoming, isNew bool, now time.Duration) bool {
	next := c.receive.next
	guestInterval := subtractTimestamps(in.timestamp, c.write.timestamp)
	if isNew {
		return c.timestamps.isEnabled && now-c.receive.lastData-guestInterval >= minGuestTimeout && c.write.isContinuedBy(next, in.acknowledgment)
	}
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
			c.observeRequestedData(in)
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
		r.hasTimedOut = r.hasTimedOut || (r.hasRetransmission && !isCopy)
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
	isBareAck := len(in.payload) == 0 && c.receive.next.LessThanEq(in.sequence)
	if r.phase == restartAnswered || (r.phase == restartRequesting && isBareAck && c.answersRequest(in)) {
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
	r.guestNext = in.getPayloadEnd()
	r.answeredAt = now
	r.elapsed = now - r.lastData
	r.isRevertDue = !c.timestamps.isEnabled
	if c.timestamps.isEnabled {
		r.elapsed = min(r.elapsed, subtractTimestamps(in.timestamp, r.dataTimestamp))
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
		r.window = 0 // This data replaces the rate sample of an earlier outage.
	case r.window != 0 && r.segmentsLeft > 1 && !r.guestNext.LessThan(in.getPayloadEnd()):
		r.segmentsLeft--
		r.deadline = now + MaxRetransmissionTimeout
		receive.isAckDue = true
	default:
		receive.isAckDue = true
		c.restart = nil
	}
}

// advanceRestart precedes the data and the ACK of a Flush.
func (c *Conn) advanceRestart(hasAllowance bool, now time.Duration) {
	r, isUrgent := c.restart, c.isRestartUrgent()
	if !isUrgent && (!r.isDue || !hasAllowance) {
		return
	}
	r.isDue = false
	switch {
	case r.phase == restartAnswered:
		if window, isChosen := c.chooseWindow(now); isChosen {
			c.releaseAck(window, now)
		}
	case r.phase == restartResampled:
		r.window = 0
		c.releaseAck(0, now)
	case r.phase == restartResampling && r.attemptCount == maxResamplingCount:
		c.releaseAck(c.write.mss, now)
	case r.phase == restartResampling:
		c.acknowledgeRequestedData(now)
	case r.attemptCount == maxRestartAttemptCount:
		c.restart = nil
		c.receive.isAckDue = true
	case r.phase == restartReleased:
		c.repeatRepair(now)
	case r.maySkipProbe && !isUrgent && (c.send.hasBacklog() || c.send.getPipe() > 0):
		r.deadline = now + minGuestTimeout
	default:
		c.probeGuest(now)
	}
	r.maySkipProbe = false
	if r.isDue {
		c.advanceRestart(hasAllowance, now) // The step has entered restartRequesting.
	}
}

func (c *Conn) probeGuest(now time.Duration) {
	size := 1
	if c.restart.phase == restartRequesting {
		c.requestSegment(now)
		size = requestProbeSize
	}
	// The guest answers an old segment without processing its ACK, and limits its answers only for segments without data.
	c.emitSegment(segment{sequence: c.send.unacknowledged - 1 - seqnum.Value(size), flags: header.TCPFlagAck, payloadSize: size, isProbe: true}, now)
	c.restart.startAttemptTimer(now)
}

func (c *Conn) hasLostGuestData() bool { return c.receive.next.LessThan(c.restart.guestNext) }

// isSenderLinux excludes gVisor, which has Linux's options, but no IP identification, and cuts no retransmission to the window.
func (c *Conn) isSenderLinux() bool { return c.isGuestLinux && c.restart.identification != 0 }

// chooseWindow reverts the guest's backoff if that is needed, and returns the window for its next transmission,
// or 0 for no limit. It reports false if it must first see the guest's timer, or request a segment.
func (c *Conn) chooseWindow(now time.Duration) (window seqnum.Size, isChosen bool) {
	r, mss := c.restart, c.write.mss
	segmentCount := time.Duration((r.guestUnacknowledged.Size(c.receive.next) + mss - 1) / mss)
	isLinux := c.isSenderLinux()
	outage := r.elapsed
	if !r.hasRetransmission && !c.hasLostGuestData() {
		outage -= r.idleTime
	}
	switch {
	case outage < minGuestTimeout:
		return 0, true
	case c.receive.getWindow() < smallRestartWindow:
		// The guest's persist timer backs off until the window opens.
		return mss, true
	case c.hasLostGuestData():
		c.revertBackoff(r.guestUnacknowledged)
		// After an ACK for a part of a flight, the rate of the retransmissions includes the outage too.
		isSampled := c.write.isContinuedBy(c.receive.next, c.send.unacknowledged) || (segmentCount > 0 && c.write.hasSentBulk)
		if isSampled && isLinux && r.requestCount == 0 {
			return smallRestartWindow, true
		}
		return 0, true
	case !c.isRateSampled():
		return 0, true
	case segmentCount == 0:
		// Only a retransmission shows that the outage has lost the last ACK.
		r.deadline = r.answeredAt + guestTimerLatency
		if c.write.isRunOpen(c.receive.next) {
			window = mss
		}
		return window, now >= r.deadline || r.idleTime >= recentActivityPeriod
	}
	segmentInterval := outage / segmentCount
	if segmentInterval <= maxSegmentInterval || !isLinux {
		return mss, true
	}
	r.deadline = r.answeredAt + maxTimeoutMeasurement
	isMeasured := r.timeoutBound != 0 || now >= r.deadline
	if c.hasSACK && r.requestCount == 0 && (r.hasTimedOut || isMeasured) {
		r.beginRequest()
		return 0, false
	}
	// The small window costs the guest's timeout, which the echo or else revertBackoff frees of its backoff.
	if r.isRevertDue {
		c.revertBackoff(r.guestUnacknowledged)
	}
	if r.timeoutBound != 0 && r.timeoutBound < min(segmentInterval, 2*maxTimeoutMeasurement) {
		return smallRestartWindow, true
	}
	return mss, isMeasured
}

// releaseAck acknowledges all data, with the guest's current timestamp.
func (c *Conn) releaseAck(window seqnum.Size, now time.Duration) {
	r, receive := c.restart, &c.receive
	c.timestamps.recent = r.timestamp
	if r.window == 0 || (window != 0 && window < r.window) {
		r.window = window
	}
	receive.isRepeatDue = false
	if r.window != 0 || r.hasRetransmission || c.hasLostGuestData() {
		receive.isAckDue = true
		receive.repeatAck(shortRepeatCount)
	} else if receive.timerAt == 0 {
		receive.timerAt = now + repeatInterval // A cut may have lost the last ACK.
	}
	if r.window == 0 && !c.hasLostGuestData() {
		c.restart = nil
		return
	}
	r.phase = restartReleased
	r.attemptCount = 0
	r.segmentsLeft = 2
	r.exactAckEnd = now + exactAckPeriod
	r.deadline = now + smallWindowTimeout
	if c.hasLostGuestData() {
		r.deadline = now + MaxRetransmissionTimeout
	}
}

// repeatRepair handles a guest that has sent nothing since the release.
func (c *Conn) repeatRepair(now time.Duration) {
	c.receive.isAckDue = true
	if !c.hasLostGuestData() {
		c.receive.repeatAck(shortRepeatCount)
		c.restart = nil
		return
	}
	c.revertBackoff(c.receive.next)
	r := c.restart
	if r.window != 0 {
		r.window = c.write.mss // Not every guest cuts a retransmission to the window.
	}
	r.deadline = now + MaxRetransmissionTimeout
	r.attemptCount++
	// The guest may ignore ICMP.
	if c.hasSACK && c.isSenderLinux() && r.requestCount < maxRequestCount {
		r.guestUnacknowledged = c.receive.next
		r.beginRequest()
	}
}

// revertBackoff sends ICMP errors "network unreachable" for the guest's segment at sequence. If that is
// its SND.UNA, each reverts one doubling of its timeout, and it retransmits once that has passed (RFC 6069).
func (c *Conn) revertBackoff(sequence seqnum.Value) {
	lost := packet.EmptySegment{SourcePort: uint16(c.ports), DestinationPort: uint16(c.ports >> 16), Sequence: uint32(sequence)}
	binary.BigEndian.PutUint32(lost.Source[:], uint32(c.addresses))
	binary.BigEndian.PutUint32(lost.Destination[:], uint32(c.addresses>>32))
	message := lost.EncodeUnreachable()
	for range unreachableCount {
		copy(c.owner.ReservePacket(len(message)), message[:])
	}
	c.restart.isRevertDue = false
}

// advertiseRestartWindow is receiver.advertiseWindow during a restart.
func (c *Conn) advertiseRestartWindow(outgoing *segment, now time.Duration) (acknowledgment seqnum.Value, window uint16) {
	r, receive := c.restart, &c.receive
	if repair := outgoing.repair; repair != nil {
		return repair.acknowledgment, receive.encodeWindow(repair.window)
	}
	if c.isHoldingAck() {
		window = uint16(receive.getWindow() >> receive.windowScale)
		if outgoing.isProbe {
			// A guest without the connection takes the sequence number of its RST from this.
			return receive.next, window
		}
		if r.guestUnacknowledged.LessThan(r.heldAcknowledgment) {
			return r.guestUnacknowledged, window
		}
		return r.heldAcknowledgment, window
	}
	acknowledgment, window = receive.advertiseWindow()
	if r.window == smallRestartWindow && now >= r.exactAckEnd && !c.hasLostGuestData() {
		acknowledgment--
	}
	if r.window != 0 {
		window = min(window, receive.encodeWindow(r.window))
	}
	return acknowledgment, window
}

// encodeWindow returns the smallest window field that permits size bytes.
func (r *receiver) encodeWindow(size seqnum.Size) uint16 {
	return uint16(min((size+1<<r.windowScale-1)>>r.windowScale, 0xFFFF))
}
