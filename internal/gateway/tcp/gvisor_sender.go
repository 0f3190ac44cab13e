package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// gVisor's sender has two faults that a receiver can avoid (journal/gvisor-senders.md):
//
//   - After a timeout, the ACK for the first retransmission makes RACK begin a fast recovery, which counts the lost
//     flight as in transit and sends two segments for each further timeout. RACK ignores the ACK for a
//     retransmission if its echo is older than that segment, so each echo is at least minEchoAge old.
//   - It takes reordering for loss, and never undoes that reduction of its window. So a gap is reported only
//     once it has outlasted the reordering that the connection has seen.

// minEchoAge covers the usual time between gVisor's two readings of its clock for one segment:
// first for the transmit time, which RACK compares with the echo, and then for TSval.
const minEchoAge = 10 * time.Millisecond

// maxReorderingDelay bounds the wait for a late segment. It is half of the guest's shortest timeout.
const maxReorderingDelay = minGuestTimeout / 2

// gvisorSender is the receiver's state for such a guest.
type gvisorSender struct {
	// hasIdentification excludes Linux, whose options gVisor shares. gVisor's IP identification is always 0.
	hasIdentification bool
	// isDetected is false until the guest has sent data, since a listener checks the echo in a handshake.
	isDetected bool
	// newestTimestamp is the highest TSval of the guest's data, and reorderingDelay the time by which older data has followed it.
	newestTimestamp uint32
	reorderingDelay time.Duration
	// lostFlightEnd is the end of the data that the guest may be retransmitting after a timeout.
	lostFlightEnd seqnum.Value
	// precedingTimestamp is a TSval from before the transmission of the first unacknowledged segment.
	precedingTimestamp uint32
	// reportAt, unless it is 0, is the time at which the gap at gapStart counts as a loss.
	reportAt time.Duration
	gapStart seqnum.Value
	// isReporting lasts from then until the data before reportedEnd, which had arrived by then, has no gap.
	isReporting bool
	reportedEnd seqnum.Value
}

// observeSender takes each acceptable segment with data, before receiveData.
func (c *Conn) observeSender(in *incoming) {
	g := &c.gvisor
	g.hasIdentification = g.hasIdentification || in.identification != 0
	isFirst := !g.isDetected
	if g.isDetected = c.isGuestLinux && !g.hasIdentification && in.hasTimestamp; !g.isDetected {
		return
	}
	if isFirst {
		g.newestTimestamp, g.lostFlightEnd = in.timestamp, c.receive.next
	}
	age := subtractTimestamps(g.newestTimestamp, in.timestamp)
	c.trackLostFlight(in, -age)
	// A retransmission or a host's copy has a current timestamp. A duplicate may be arbitrarily late.
	switch {
	case age < 0:
		g.newestTimestamp = in.timestamp
	case age > 0 && c.receive.reassembly != nil && c.receive.next.LessThan(in.getPayloadEnd()):
		g.reorderingDelay = min(max(g.reorderingDelay, 2*age), maxReorderingDelay)
	}
}

// trackLostFlight takes a segment whose TSval follows that of the previous one by interval. A silence after
// mostly full segments may be a timeout, after which the guest retransmits up to the whole window.
func (c *Conn) trackLostFlight(in *incoming, interval time.Duration) {
	g, r := &c.gvisor, &c.receive
	isAfterSilence := interval >= minGuestTimeout
	if isAfterSilence && int32(r.meanSegmentSize) > c.send.mss*3/4 {
		g.lostFlightEnd = r.edge
	} else if isAfterSilence || g.lostFlightEnd.LessThan(r.next) {
		g.lostFlightEnd = r.next
	}
	if in.sequence.LessThanEq(r.acknowledged) {
		// The limit keeps an outage out of the guest's round-trip sample.
		g.precedingTimestamp = in.timestamp - uint32(min(max(interval, 0), minGuestTimeout).Milliseconds())
	}
}

// getEcho returns the TSecr of the next packet. A guest can be descheduled between its two readings, so within
// a lost flight the echo precedes the previous segment. Elsewhere that would make idle time a round-trip sample.
func (c *Conn) getEcho() uint32 {
	g, recent := &c.gvisor, c.timestamps.recent
	if !g.isDetected {
		return recent
	}
	age := minEchoAge
	if c.receive.next.LessThan(g.lostFlightEnd) {
		age += min(max(subtractTimestamps(recent, g.precedingTimestamp), 0), maxSampledDelay)
	}
	return recent - uint32(age.Milliseconds())
}

// updateGapTimer follows each change of the reassembly.
func (c *Conn) updateGapTimer(now time.Duration) {
	g, r := &c.gvisor, &c.receive
	g.isReporting = g.isReporting && r.next.LessThan(g.reportedEnd)
	switch {
	case r.reassembly == nil:
		g.reportAt = 0
	case g.reorderingDelay > 0 && !g.isReporting && (g.reportAt == 0 || g.gapStart != r.next):
		g.reportAt, g.gapStart = now+g.reorderingDelay, r.next
	}
}

func (c *Conn) isHidingGap() bool { return c.gvisor.reportAt != 0 }

func (c *Conn) runGapTimer(now time.Duration) {
	g := &c.gvisor
	if g.reportAt == 0 || now < g.reportAt {
		return
	}
	g.reportAt = 0
	if stored := c.receive.reassembly; stored != nil {
		g.isReporting, g.reportedEnd = true, stored.fragments[len(stored.fragments)-1].end
		c.receive.isSACKDue = true
	}
}
