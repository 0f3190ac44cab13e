package tcp

import (
	"encoding/binary"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

const (
	// ackDelay is the wait for data on which an ACK can travel, in a request-response exchange.
	ackDelay = 40 * time.Millisecond
	// An ACK whose loss would leave the guest waiting for its own backed-off timer is repeated, at
	// intervals that double from repeatInterval to MaxRetransmissionTimeout, until the guest sends new data.
	repeatInterval   = 20 * time.Millisecond
	shortRepeatCount = 2
	longRepeatCount  = 6
	// recentActivityPeriod bounds the age of the guest's data at a pause, for which the ACK may have been lost.
	recentActivityPeriod = time.Second
	// smallWindow is a window that may keep the guest from sending.
	smallWindow = InitialWindow / 4
)

type receiver struct {
	// next is RCV.NXT, and edge the end of the window.
	next, edge seqnum.Value
	// first is the value of next at the end of the handshake.
	first seqnum.Value
	// credit is what the owner has granted beyond edge. It waits for an Allowance.
	credit int32
	// meanSegmentSize and isGuestBacklogged are described in Status.
	meanSegmentSize   uint16
	isGuestBacklogged bool
	// acknowledged and advertisedEdge are the values in the last packet sent.
	acknowledged, advertisedEdge seqnum.Value
	// earlierAcks holds the last earlierAckCount distinct values that acknowledged had before, newest first.
	earlierAcks     [8]seqnum.Value
	earlierAckCount uint8
	windowScale     uint8
	hasFin          bool

	isAckDue, isSACKDue bool
	// isRepeatDue asks for an ACK that is useful only if an earlier one was lost.
	isRepeatDue bool
	// isInteractive is set while the owner answers the guest's data within ackDelay.
	isInteractive       bool
	unackedSegmentCount uint8
	// repeatsLeft counts down while repeatShift counts up.
	repeatsLeft, repeatShift uint8
	timerAt                  time.Duration
	lastData, nextChallenge  time.Duration

	// reassembly is nil unless data has arrived beyond a gap.
	reassembly *reassembly
	// fragmentEnd is the highest end of any data that has arrived beyond a gap. It is outdated below acknowledged.
	fragmentEnd seqnum.Value
	// finSequence is valid if hasEarlyFin.
	finSequence seqnum.Value
	hasEarlyFin bool
}

func (r *receiver) open(next seqnum.Value, hasWindowScale bool, now time.Duration) {
	*r = receiver{first: next, next: next, edge: next + InitialWindow, acknowledged: next, advertisedEdge: next, isAckDue: true, lastData: now}
	if hasWindowScale {
		r.windowScale = receiveWindowScale
	}
	// A guest that speaks first waits a second for a lost handshake ACK.
	r.repeatAck(shortRepeatCount)
}

// GrantWindow lets the next Flush move the right edge of the receive window by increment bytes.
func (c *Conn) GrantWindow(increment int) {
	if !c.receive.hasFin {
		c.receive.credit += int32(increment)
	}
}

// ShrinkWindow takes back decrement bytes that were granted and have not been used, unless data has
// arrived out of order. A guest that has missed the smaller window retransmits what lay beyond it.
func (c *Conn) ShrinkWindow(decrement int) bool {
	r := &c.receive
	if r.reassembly != nil {
		return false
	}
	if !r.hasFin {
		fromCredit := min(r.credit, int32(decrement))
		r.credit -= fromCredit
		r.edge -= seqnum.Value(int32(decrement) - fromCredit)
		r.isAckDue = true
	}
	return true
}

// openWindow moves the right edge by the credit, within limit, and returns the distance.
func (c *Conn) openWindow(limit int) int {
	r := &c.receive
	if r.credit == 0 {
		return 0
	}
	increment := min(int(r.credit), max(limit, 2*int(c.send.mss)))
	r.credit -= int32(increment)
	r.edge = r.edge.Add(seqnum.Size(increment))
	remaining := int32(r.advertisedEdge - r.next)
	if r.hasFin || remaining > int32(r.getWindow())/2 {
		return increment
	}
	r.isAckDue = true
	switch {
	case int32(r.getWindow()) < c.send.mss:
		// Linux fills a window below one segment only when its probe timer expires, and each ACK would restart that.
	case remaining < c.send.mss:
		r.repeatAck(windowUpdateRepeatCount)
	case remaining < smallWindow:
		r.repeatAck(longRepeatCount)
	}
	return increment
}

func (r *receiver) getWindow() seqnum.Size {
	return min(r.next.Size(r.edge)>>r.windowScale, 0xFFFF) << r.windowScale
}

// advertiseWindow returns the acknowledgment and window fields of a packet that is being sent.
func (r *receiver) advertiseWindow() (seqnum.Value, uint16) {
	window := r.getWindow()
	if r.acknowledged != r.next {
		copy(r.earlierAcks[1:], r.earlierAcks[:])
		r.earlierAcks[0] = r.acknowledged
		r.earlierAckCount = min(r.earlierAckCount+1, uint8(len(r.earlierAcks)))
	}
	r.acknowledged, r.advertisedEdge = r.next, r.next.Add(window)
	r.isAckDue, r.isRepeatDue = false, false
	r.unackedSegmentCount, r.timerAt = 0, 0
	return r.next, uint16(window >> r.windowScale)
}

func (r *receiver) repeatAck(count uint8) {
	r.repeatsLeft, r.repeatShift = max(r.repeatsLeft, count), 0
}

func (r *receiver) handleTimer() {
	r.timerAt = 0
	if r.unackedSegmentCount > 0 {
		r.isAckDue, r.isInteractive = true, false
		return
	}
	r.isRepeatDue = true
	if r.repeatsLeft > 0 {
		r.repeatsLeft--
		r.repeatShift = min(r.repeatShift+1, longRepeatCount)
	}
}

func (c *Conn) flushAck(now time.Duration) {
	if c.isHoldingAck() {
		return
	}
	r := &c.receive
	if r.isAckDue || r.isSACKDue {
		var options [4 + 8*maxSACKBlockCount]byte
		c.emitSegment(segment{sequence: c.checkSocket(c.send.getAcceptableSequence(), now), flags: header.TCPFlagAck, options: c.appendSACKOption(options[:0])}, now)
		r.isSACKDue = false
		c.sendConfirmationProbe(now)
		c.acknowledgeOtherSynAcks(now)
	}
	switch {
	case r.timerAt != 0 || r.isRepeatDue:
	case r.repeatsLeft > 0:
		r.timerAt = now + min(repeatInterval<<r.repeatShift, MaxRetransmissionTimeout)
	case c.send.isUnconfirmed && len(c.send.flights) == 0:
		r.timerAt = c.getConfirmationTime(now)
	}
}

// appendSACKOption starts with the fragment that grew last, and goes on with those before it (RFC 2018, section 4).
func (c *Conn) appendSACKOption(option []byte) []byte {
	stored := c.receive.reassembly
	if !c.hasSACK || stored == nil || c.isHoldingSACK() || c.isHidingGap() {
		return nil
	}
	fragments := stored.fragments
	count := min(len(fragments), maxSACKBlockCount)
	option = append(option, header.TCPOptionNOP, header.TCPOptionNOP, header.TCPOptionSACK, byte(2+8*count))
	first := stored.findFragment(stored.latest)
	for offset := range count {
		f := &fragments[(first+len(fragments)-offset)%len(fragments)]
		option = binary.BigEndian.AppendUint64(option, uint64(f.start)<<32|uint64(f.end))
	}
	return option
}

// receiveData handles the payload and the FIN of an acceptable segment.
func (c *Conn) receiveData(in *incoming, now time.Duration) {
	r := &c.receive
	if r.hasFin {
		r.isAckDue = true
		return
	}
	if c.hasCrossedAck(in, now) {
		return
	}
	start, data := in.sequence, in.payload
	if end := start.Add(seqnum.Size(len(data))); r.edge.LessThan(end) {
		data, r.isAckDue = data[:start.Size(r.edge)], true
	} else if in.flags.Contains(header.TCPFlagFin) {
		r.hasEarlyFin, r.finSequence = true, end
	}
	if start.LessThan(r.next) {
		start, data, r.isAckDue = r.next, data[start.Size(r.next):], true
	}
	r.lastData = now
	if start != r.next {
		if end := start.Add(seqnum.Size(len(data))); !r.fragmentEnd.InRange(end, r.edge+1) {
			r.fragmentEnd = end
		}
		hasGrown := r.storeFragment(start, data)
		if c.updateGapTimer(now); c.isHidingGap() {
			return
		}
		r.isSACKDue = true
		// Some guests count duplicate ACKs even with SACK (RFC 5681, section 4.2). Repeated segments share
		// the ACK of the next Flush, because no window bounds their number, and their ACKs would flood the host.
		if hasGrown && !c.isPaused {
			c.flushAck(now)
		}
		return
	}
	if len(data) > 0 {
		r.isSACKDue = r.isSACKDue || r.reassembly != nil
		r.scheduleAck(now)
		r.measureSegment(len(data), int(c.send.mss))
		c.deliverData(data)
	}
	c.deliverFragments()
	if c.state == stateSynchronized && r.hasEarlyFin && r.finSequence == r.next {
		r.next, r.edge = r.next+1, r.edge+1
		r.reassembly = nil
		r.hasFin, r.isAckDue, r.repeatsLeft = true, true, 0
		c.keepaliveAt = now + halfClosedKeepaliveDelay
		c.repair = nil
		c.owner.OnFin()
	}
}

// hasCrossedAck reports whether in repeats data whose ACK had not left a congested network when the guest sent in.
// A second ACK would only lengthen that queue. Owner.GetMinTimeout is two round trips.
func (c *Conn) hasCrossedAck(in *incoming, now time.Duration) bool {
	r := &c.receive
	isRepeated := in.sequence.Add(seqnum.Size(len(in.payload))) == r.acknowledged && !in.flags.Contains(header.TCPFlagFin)
	return isRepeated && r.acknowledged == r.next && now-r.lastData < c.owner.GetMinTimeout()/2
}

// measureSegment takes size bytes that start at next. mss is the payload size of a full segment.
func (r *receiver) measureSegment(size, mss int) {
	r.meanSegmentSize = uint16((7*int(r.meanSegmentSize) + size) / 8)
	isFull := size >= mss-header.TCPOptionsMaximumSize
	r.isGuestBacklogged = isFull || int(r.next.Size(r.edge))-size < mss
}

func (c *Conn) deliverData(data []byte) {
	c.receive.next = c.receive.next.Add(seqnum.Size(len(data)))
	c.owner.OnData(data)
}

// scheduleAck delays the ACK only for a single segment in a request-response exchange. Otherwise
// a guest that uses Nagle's algorithm would wait for it.
func (r *receiver) scheduleAck(now time.Duration) {
	r.repeatsLeft, r.timerAt = 0, now+ackDelay
	r.isAckDue = r.isAckDue || r.unackedSegmentCount > 0 || !r.isInteractive
	r.isRepeatDue = false
	r.unackedSegmentCount = 1
}
