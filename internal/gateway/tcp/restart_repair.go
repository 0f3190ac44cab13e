package tcp

import (
	"encoding/binary"
	"math/bits"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// advanceRestart precedes the data and the ACK of a Flush.
func (c *Conn) advanceRestart(hasAllowance bool, now time.Duration) {
	r, isUrgent := c.restart, c.isRestartUrgent()
	if !isUrgent && (!r.isDue || !hasAllowance) {
		return
	}
	r.isDue = false
	switch {
	case r.phase == restartAnswered && r.isEchoOnly:
		// The ACK covers new data, so it ends the guest's backoff, and the guest retransmits any lost data by itself.
		r.guestNext = c.receive.next
		c.releaseAck(0, now)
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
	size := c.restart.getProbeSize()
	if c.restart.phase == restartRequesting {
		c.requestSegment(now)
	}
	// The guest answers an old segment without processing its ACK.
	c.emitProbe(1+seqnum.Value(size), size, now)
	c.restart.startAttemptTimer(now)
	c.restart.attemptedAt = now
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
		c.revertBackoffAfterLostAcks()
		c.revertBackoff(r.guestUnacknowledged, now)
		// After an ACK for a part of a flight, the rate of the retransmissions includes the outage too.
		isSampled := c.write.isContinuedBy(c.receive.next, c.send.unacknowledged) || (segmentCount > 0 && c.write.hasSentBulk)
		if isSampled && isLinux && r.requestCount == 0 {
			return smallRestartWindow, true
		}
		return 0, true
	case !c.isRateSampled():
		return 0, true
	case segmentCount == 0:
		return c.chooseWindowWithoutFlight(now)
	}
	segmentInterval := outage / segmentCount
	if segmentInterval < minGuestTimeout || !isLinux {
		return mss, true
	}
	r.deadline = r.answeredAt + maxTimeoutMeasurement
	isMeasured := r.timeoutBound != 0 || now >= r.deadline
	if c.hasSACK && r.requestCount == 0 && (r.hasTimedOut || isMeasured) {
		r.beginRequest()
		return 0, false
	}
	if segmentInterval <= maxSegmentInterval {
		return mss, true
	}
	// The small window costs the guest's timeout, which the echo or else revertBackoff frees of its backoff.
	if r.isRevertDue {
		c.revertBackoff(r.guestUnacknowledged, now)
	}
	if r.timeoutBound != 0 && r.timeoutBound < min(segmentInterval, 2*maxTimeoutMeasurement) {
		return smallRestartWindow, true
	}
	return mss, isMeasured
}

// chooseWindowWithoutFlight waits for the guest's timers, since only they show that the outage has lost the last ACK.
func (c *Conn) chooseWindowWithoutFlight(now time.Duration) (window seqnum.Size, isChosen bool) {
	r, receive := c.restart, &c.receive
	if c.write.isRunOpen(receive.next) {
		window = c.write.mss
	}
	end := r.answeredAt + guestTimerLatency
	wouldHaveSent := c.write.isLastSegmentFull && receive.next.Add(c.write.mss).LessThanEq(receive.advertisedEdge)
	isClientWaiting := c.isHoldingData() && c.send.hasBacklog()
	if wouldHaveSent && !isClientWaiting {
		end = r.answeredAt + maxGuestTimerLatency
	}
	r.deadline = min(end, now+guestTimerLatency)
	return window, now >= end || r.idleTime >= recentActivityPeriod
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
		r.deadline, r.attemptedAt = now+MaxRetransmissionTimeout, now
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
	c.revertBackoff(c.receive.next, now)
	r := c.restart
	if r.window != 0 {
		r.window = c.write.mss // Not every guest cuts a retransmission to the window.
	}
	r.deadline, r.attemptedAt = now+MaxRetransmissionTimeout, now
	r.attemptCount++
	// The guest may ignore ICMP.
	if c.hasSACK && c.isSenderLinux() && r.requestCount < maxRequestCount {
		r.guestUnacknowledged = c.receive.next
		r.beginRequest()
	}
}

// revertBackoffAfterLostAcks covers the values that SND.UNA has if the outage has lost the last ACKs. Linux merges
// small segments when it retransmits them. An ACK for a part of such a segment restarts no timer, and makes it ignore ICMP errors.
func (c *Conn) revertBackoffAfterLostAcks() {
	r := c.restart
	for _, acknowledgment := range c.receive.earlierAcks[:c.receive.earlierAckCount] {
		if acknowledgment.InRange(c.receive.next-seqnum.Value(c.write.mss)+1, r.guestUnacknowledged) {
			c.emitUnreachable(acknowledgment, getMaxBackoff(r.elapsed))
		}
	}
}

// revertBackoff sends ICMP errors "network unreachable" for the guest's segment at sequence. If that is
// its SND.UNA, each reverts one doubling of its timeout, and it retransmits once that has passed (RFC 6069).
func (c *Conn) revertBackoff(sequence seqnum.Value, now time.Duration) {
	count := unreachableCount
	// Without timestamps, lastData can be the start of a pause that followed a cut.
	if c.timestamps.isEnabled {
		count = getMaxBackoff(2 * (now - c.restart.lastData))
	}
	c.emitUnreachable(sequence, count)
	c.restart.isRevertDue = false
}

// getMaxBackoff returns how often a guest's timeout can have doubled in outage.
func getMaxBackoff(outage time.Duration) int {
	return min(bits.Len64(uint64(outage/minGuestTimeout)), unreachableCount)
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

// getAcknowledgment returns the acknowledgment number of the next packet, which only a restart makes older than RCV.NXT.
func (c *Conn) getAcknowledgment(isProbe bool, now time.Duration) seqnum.Value {
	switch r := c.restart; {
	case r == nil:
	case !c.isHoldingAck():
		if r.window == smallRestartWindow && now >= r.exactAckEnd && !c.hasLostGuestData() {
			return c.receive.next - 1
		}
	case isProbe: // A guest without the connection takes the sequence number of its RST from this.
	case r.guestUnacknowledged.LessThan(r.heldAcknowledgment):
		return r.guestUnacknowledged
	default:
		return r.heldAcknowledgment
	}
	return c.receive.next
}

// advertiseRestartWindow returns the window field of a packet that is being sent during a restart.
func (c *Conn) advertiseRestartWindow() uint16 {
	r, receive := c.restart, &c.receive
	if c.isHoldingAck() {
		return uint16(receive.getWindow() >> receive.windowScale)
	}
	_, window := receive.advertiseWindow()
	if r.window != 0 {
		window = min(window, receive.encodeWindow(r.window))
	}
	return window
}

// encodeWindow returns the smallest window field that permits size bytes.
func (r *receiver) encodeWindow(size seqnum.Size) uint16 {
	return uint16(min((size+1<<r.windowScale-1)>>r.windowScale, 0xFFFF))
}
