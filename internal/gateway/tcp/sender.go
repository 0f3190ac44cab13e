package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/util/bytequeue"
)

const (
	// initialWindowSegments follows RFC 6928.
	initialWindowSegments = 10
	// maxCongestionWindow bounds the queue that one connection can build in its host's socket.
	maxCongestionWindow = 2 << 20
)

type sender struct {
	// queue starts at unacknowledged (SND.UNA). next is SND.NXT, which a retransmission does not move back.
	queue                bytequeue.Queue
	unacknowledged, next seqnum.Value
	// acknowledgedTail holds the stream's bytes before unacknowledged, with 0 for the SYN, the FIN and earlier numbers.
	acknowledgedTail [1 + requestProbeSize + 2*cookieSequenceRange]byte
	// acknowledgedCount counts the sequence numbers from the SYN-ACK to unacknowledged. An import restarts it.
	acknowledgedCount uint64
	// window is SND.WND, and windowSequence SND.WL1. SND.WL2 always equals unacknowledged.
	window, maxWindow uint32
	windowSequence    seqnum.Value
	windowScale       uint8
	// mss is the payload size of a full segment, and offeredMSS the guest's limit on it with the options.
	offeredMSS uint16
	mss        int32

	isFinQueued, hasSentFin, isFinAcknowledged bool
	// From the SYN-ACK on, isUnconfirmed lasts until the guest has shown a socket, and awaitsProbeAnswer
	// until it has shown at least a request socket.
	isUnconfirmed, awaitsProbeAnswer bool

	congestionWindow, slowStartThreshold int32
	// avoidanceCredit counts acknowledged bytes toward the next increase in congestion avoidance.
	avoidanceCredit     int32
	isCongestionLimited bool

	scoreboard
	roundTrip roundTripEstimator

	timer   timerKind
	timerAt time.Duration
	backoff uint8
	// isProbeDue asks Flush for a tail loss probe or a zero-window probe.
	isProbeDue bool
	// probeCount counts the probes since the guest last acknowledged new data, selectively or not.
	probeCount uint8
	// isResuming lasts from a resume until the next acknowledgment of new data.
	isResuming bool
	// newDataLimit is the argument of LimitNewData.
	newDataLimit        uint16
	retransmissionCount uint32
}

func newSender(initial seqnum.Value, mtu int) sender {
	return sender{unacknowledged: initial, next: initial + 1, offeredMSS: header.TCPMaximumMSS, mss: int32(mtu - baseHeaderSize)}
}

// open takes the SYN-ACK, whose window is never scaled.
func (s *sender) open(synAck *incoming) {
	s.unacknowledged, s.scoreboard = s.next, scoreboard{flights: s.flights[:0], highestDelivered: s.next}
	s.window, s.maxWindow, s.windowSequence = uint32(synAck.window), uint32(synAck.window), synAck.sequence
	s.congestionWindow, s.slowStartThreshold = initialWindowSegments*s.mss, maxCongestionWindow
	s.timerAt, s.backoff, s.isResuming = 0, 0, false
}

// handleResume handles a resume. The packets were lost to the pause, not to congestion.
func (s *sender) handleResume() {
	s.markAllLost(false)
	s.congestionWindow = max(s.congestionWindow, initialWindowSegments*s.mss)
	s.timerAt, s.backoff, s.probeCount, s.isRecovering = 0, 0, 0, false
	s.isResuming = len(s.flights) > 0 || s.queue.Len() > 0
	// The update that opened a zero window may have been lost as well.
	s.isProbeDue = len(s.flights) == 0 && s.queue.Len() > 0
}

func (s *sender) getOutstanding() int32 { return int32(s.next - s.unacknowledged) }

// getAcceptableSequence returns the sequence number for a bare ACK. Window scaling can shrink the
// guest's window to below SND.NXT (RFC 7323, section 2.4), where the guest would discard every ACK.
func (s *sender) getAcceptableSequence() seqnum.Value {
	return s.unacknowledged.Add(seqnum.Size(min(uint32(s.getOutstanding()), s.window)))
}

// getPipe estimates the bytes in the network (RFC 6675).
func (s *sender) getPipe() int32 { return s.getOutstanding() - s.sackedBytes - s.lostBytes }

// handleAck processes the acknowledgment fields of a segment, and returns the number of newly acknowledged data bytes.
func (s *sender) handleAck(in *incoming, hasSACK bool, now time.Duration) int {
	if in.acknowledgment.LessThan(s.unacknowledged) {
		return 0
	}
	previousWindow, count := s.window, int32(in.acknowledgment-s.unacknowledged)
	if count > 0 || s.windowSequence.LessThanEq(in.sequence) {
		s.window, s.windowSequence = uint32(in.window)<<s.windowScale, in.sequence
		s.maxWindow = max(s.maxWindow, s.window)
	}
	if len(s.flights) == 0 {
		s.probeCount = 0
		return 0
	}
	// Without SACK, only a recovery repeats the segments behind the one that a probe has repaired.
	if !hasSACK && s.probeCount > 1 && count > 0 && count <= s.mss && in.acknowledgment != s.next {
		s.enterRecovery()
	}
	if count > 0 {
		s.advanceUnacknowledged(in.acknowledgment, now)
	}
	switch {
	case hasSACK:
		previousSackedBytes := s.sackedBytes
		if s.applySACK(in.sackBlocks, now); s.sackedBytes > previousSackedBytes && s.probeCount > 0 {
			s.timerAt, s.backoff, s.probeCount = 0, 0, 0 // The path works, so the next loss gets probes again.
		}
		s.detectLoss(now)
	case count > 0 && s.isRecovering:
		s.markFirstLost() // A partial acknowledgment (RFC 6582).
	case count == 0 && len(in.payload) == 0 && s.window == previousWindow:
		s.countDuplicateAck()
	}
	dataCount := min(int(count), s.queue.Len())
	s.isFinAcknowledged = int(count) > dataCount
	s.acknowledgedCount += uint64(count)
	s.saveAcknowledgedTail(int(count))
	s.queue.Discard(dataCount)
	return dataCount
}

// saveAcknowledgedTail takes the next count sequence numbers before their bytes leave the queue.
func (s *sender) saveAcknowledgedTail(count int) {
	tail := s.acknowledgedTail[:]
	addedCount := min(count, len(tail))
	added := tail[copy(tail, tail[addedCount:]):]
	clear(added)
	if offset := count - addedCount; addedCount > 0 && offset < s.queue.Len() {
		s.queue.CopyTo(added[:min(addedCount, s.queue.Len()-offset)], offset)
	}
}

func (s *sender) advanceUnacknowledged(acknowledgment seqnum.Value, now time.Duration) {
	count := int32(acknowledgment - s.unacknowledged)
	s.removeFlights(acknowledgment, now)
	s.isProbeDue = false
	s.timerAt, s.backoff, s.duplicateAckCount, s.probeCount, s.isResuming = 0, 0, 0, 0, false
	s.isRecovering = s.isRecovering && acknowledgment.LessThan(s.recoveryPoint)
	switch {
	case !s.isCongestionLimited:
	case s.congestionWindow < s.slowStartThreshold:
		s.congestionWindow = min(s.congestionWindow+count, s.slowStartThreshold)
	case !s.isRecovering:
		if s.avoidanceCredit += count; s.avoidanceCredit >= s.congestionWindow {
			s.avoidanceCredit = 0
			s.congestionWindow = min(s.congestionWindow+s.mss, maxCongestionWindow)
		}
	}
}

// enterRecovery reduces the congestion window once for each window of data (RFC 5681, section 3.2).
func (s *sender) enterRecovery() {
	if !s.isRecovering {
		s.isRecovering, s.recoveryPoint = true, s.next
		s.priorWindow, s.priorThreshold = s.congestionWindow, s.slowStartThreshold
		s.slowStartThreshold = max(min(s.getOutstanding(), s.congestionWindow)/2, 2*s.mss)
		s.congestionWindow, s.avoidanceCredit = s.slowStartThreshold, 0
		s.isFastRetransmitDue = true
	}
}

// flushData sends retransmissions, new data and probes, in that order, and starts the timer.
// allowedSize is Allowance.DataSize. It reports whether it has sent new data.
func (c *Conn) flushData(allowedSize int, now time.Duration) (hasSent bool) {
	s := &c.send
	switch {
	case allowedSize > 0:
		pipeLimit := s.getPipe() + max(int32(min(allowedSize, maxCongestionWindow)), 2*s.mss)
		hasSent = c.joinNewData(pipeLimit, now)
		c.retransmitLost(pipeLimit, now)
		hasSent = c.sendNewData(pipeLimit, now) || hasSent
	case s.isRepairing():
		c.retransmitLost(s.congestionWindow, now)
	}
	if s.isProbeDue && (allowedSize > 0 || len(s.flights) > 0) {
		if !hasSent {
			c.sendProbe(now)
		}
		s.isProbeDue = false
	}
	// A further segment ends the wait for a delayed ACK, which shortens the probe timeout.
	if hasSent && (s.timer == timerPersist || s.timer == timerTailProbe && s.timerAt > now+s.getProbeTimeout()) {
		s.timerAt = 0
	}
	if s.timerAt == 0 && (s.getPipe() > 0 || !s.hasBacklog()) {
		s.startTimer(now)
	}
	return hasSent
}

// isRepairing tells the losses that the guest's ACKs have shown from those assumed at a timeout or a resume.
func (s *sender) isRepairing() bool { return s.isRecovering && s.backoff == 0 }

func (s *sender) canRetransmit() bool {
	return s.lostBytes > 0 && (s.isFastRetransmitDue || s.congestionWindow-s.getPipe() >= s.mss)
}

// hasRepair reports whether a fast retransmission or a tail loss probe is due.
func (s *sender) hasRepair() bool {
	return (s.isProbeDue && len(s.flights) > 0) || (s.isRepairing() && s.canRetransmit())
}

// hasBacklog reports whether flushData would send with an unlimited allowance.
func (s *sender) hasBacklog() bool {
	isFinDue := s.isFinQueued && !s.hasSentFin && s.getUnsent() == 0 && !s.awaitsProbeAnswer
	return s.isProbeDue || isFinDue || s.canRetransmit() || s.getSendableSize(s.congestionWindow) > 0
}

// getSendableSize returns the size of the new data that the windows and pipeLimit permit.
func (s *sender) getSendableSize(pipeLimit int32) int32 {
	unsent := s.getUnsent()
	size := max(0, min(unsent, int32(s.window)-s.getOutstanding(), min(s.congestionWindow, pipeLimit)-s.getPipe()))
	switch {
	case s.awaitsProbeAnswer:
		size = 0
	case size < unsent && len(s.flights) > 0:
		size -= size % s.mss // Avoids the silly window syndrome. An ACK will follow.
	}
	return size
}

func (s *sender) getUnsent() int32 {
	if s.hasSentFin {
		return 0
	}
	return int32(s.queue.Len()) - s.getOutstanding()
}

func (c *Conn) sendNewData(pipeLimit int32, now time.Duration) bool {
	start := c.send.next
	if !c.addNewFlight(pipeLimit, now) {
		return false
	}
	c.emitRange(start, c.send.next, now)
	return true
}

// LimitNewData bounds the new data of each flight by size, which is below 64 KiB. Unlike an Allowance, it applies
// below two segments, and not to retransmissions. Zero removes the bound.
func (c *Conn) LimitNewData(size int) { c.send.newDataLimit = uint16(size) }

// addNewFlight moves SND.NXT over the data that may be sent, and reports whether there is any.
func (c *Conn) addNewFlight(pipeLimit int32, now time.Duration) bool {
	s := &c.send
	unsent, congestionSpace := s.getUnsent(), s.congestionWindow-s.getPipe()
	size := s.getSendableSize(pipeLimit)
	if s.newDataLimit > 0 {
		size = min(size, int32(s.newDataLimit))
	}
	if size == unsent && s.isFinQueued && !s.hasSentFin && !s.awaitsProbeAnswer {
		s.hasSentFin = true
		size++
	}
	if unsent > 0 {
		s.isCongestionLimited = congestionSpace-size < s.congestionWindow/2
	}
	if size == 0 {
		return false
	}
	if receive := &c.receive; now-receive.lastData < ackDelay {
		receive.isInteractive = true
	}
	s.next = s.next.Add(seqnum.Size(size))
	s.addFlight(now)
	return true
}

// getRetransmissionSpace returns the size of the whole segments that the congestion window and pipeLimit permit.
func (s *sender) getRetransmissionSpace(pipeLimit int32) int32 {
	space := min(s.congestionWindow, pipeLimit) - s.getPipe()
	return space - space%s.mss
}

func (c *Conn) retransmitLost(pipeLimit int32, now time.Duration) {
	s := &c.send
	for index := 0; index < len(s.flights) && s.lostBytes > 0; index++ {
		if !s.flights[index].isLost {
			continue
		}
		space := s.getRetransmissionSpace(pipeLimit)
		if space <= 0 {
			if !s.isFastRetransmitDue {
				return
			}
			space = s.mss
		}
		s.isFastRetransmitDue = false
		s.mergeLostFlights(index)
		s.splitFlight(index, s.getFlightStart(index).Add(seqnum.Size(space)))
		c.retransmitFlight(index, now)
	}
}

func (c *Conn) retransmitFlight(index int, now time.Duration) {
	s := &c.send
	s.markRetransmitted(index, now)
	s.retransmissionCount += c.emitRange(s.getFlightStart(index), s.flights[index].end, now)
	// A Linux guest that has retracted its window may have taken SND.WL1 from a segment that it then
	// dropped. It ignores the window in every segment below that, and would never send again.
	if s.window == 0 && s.queue.Len() > 0 && index == 0 {
		c.emitSegment(segment{sequence: s.next, flags: header.TCPFlagAck}, now)
	}
}

// sendProbe makes the guest repeat its ACK and its window.
func (c *Conn) sendProbe(now time.Duration) {
	s := &c.send
	switch {
	case s.awaitsProbeAnswer:
		c.receive.isAckDue = true // flushAck adds the probe.
	case len(s.flights) > 0:
		c.sendTailProbe(now)
	case s.probeCount > 0 && c.canProbeSocket():
		c.emitProbe(1, 1, now)
	default:
		c.emitProbe(1, 0, now)
	}
}

// emitProbe sends size acknowledged bytes from at least distance before SND.UNA. The guest answers such
// a segment, and limits its answers only for those without payload.
func (c *Conn) emitProbe(distance seqnum.Value, size int, now time.Duration) {
	probe := segment{flags: header.TCPFlagAck, payloadSize: size, isProbe: size > 0}
	probe.sequence = c.avoidCookie(c.send.unacknowledged-distance, c.getAcknowledgment(probe.isProbe, now))
	c.emitSegment(probe, now)
}

// sendTailProbe retransmits the last segment (RFC 8985, section 7.3). After a SACK or an unanswered
// probe it retransmits the first one, for which the guest's application waits.
func (c *Conn) sendTailProbe(now time.Duration) {
	s := &c.send
	if s.sackedBytes > 0 || s.probeCount > 1 {
		s.splitFlight(0, s.unacknowledged.Add(seqnum.Size(s.mss)))
		c.retransmitFlight(0, now)
		return
	}
	index := len(s.flights) - 1
	// A bare FIN is no probe for earlier data, because not every guest acknowledges it selectively.
	if index > 0 && s.hasSentFin && s.getFlightSize(index) == 1 {
		index--
	}
	if s.splitFlight(index, s.flights[index].end-seqnum.Value(s.mss)) {
		index++
	}
	c.retransmitFlight(index, now)
}

// emitRange sends the sequence numbers from start to end, and returns the number of packets.
func (c *Conn) emitRange(start, end seqnum.Value, now time.Duration) (count uint32) {
	lastFlags := header.TCPFlagAck | header.TCPFlagPsh
	if c.send.hasSentFin && end == c.send.next {
		// Netfilter forgets a connection 60 s after the guest's FIN, and tracks it again from any ACK but one with a FIN.
		if c.receive.hasFin && now-c.receive.lastData >= halfClosedKeepaliveDelay {
			c.emitSegment(segment{sequence: c.avoidCookie(start, c.receive.next), flags: header.TCPFlagAck}, now)
		}
		lastFlags |= header.TCPFlagFin
		end--
	}
	if start == end {
		return c.emitData(c.checkSocket(start, now), end, lastFlags, now)
	}
	return c.emitDataAroundCookie(start, end, lastFlags, now)
}

// emitData sends the bytes from start to end, and returns the number of packets.
func (c *Conn) emitData(start, end seqnum.Value, lastFlags header.TCPFlags, now time.Duration) (count uint32) {
	if mss := seqnum.Size(c.send.mss); start.Size(end) > mss {
		count = uint32((start.Size(end) - 1) / mss)
		c.emitFullSegments(start, int(count), now)
		start = start.Add(seqnum.Size(count) * mss)
	}
	c.emitSegment(segment{sequence: start, flags: lastFlags, payloadSize: int(start.Size(end))}, now)
	return count + 1
}
