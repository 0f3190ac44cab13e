// Package restart keeps a pause out of the estimates of a guest whose clock ran during it. It is a
// state machine without I/O or a clock, which each engine runs beside a connection.
//
// An ACK that echoes an old timestamp, or covers only part of the data, would raise the guest's
// retransmission timeout to about the length of the pause. So the engine withholds its output until
// a probe has obtained a current timestamp.
//
// The ACK for N segments of bulk data also tells BBR that the path delivers N segments per pause. Linux sends its
// next burst at once, and then waits for the burst's size divided by that rate: up to several times
// the pause. No later packet shortens that wait. A first transmission that is small keeps it short,
// and its ACK corrects the rate. journal/linux-guest-timers.md has the measurements.
package restart

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

const (
	// minRetransmissionDelay separates a timeout's retransmission from a duplicate of the network.
	minRetransmissionDelay = 100 * time.Millisecond
	// minGuestTimeout is Linux's shortest retransmission timeout.
	minGuestTimeout = 200 * time.Millisecond
)

// Segment describes a packet from the guest. Timestamp is 0 without the option.
type Segment struct {
	Sequence    seqnum.Value
	PayloadSize int
	Timestamp   uint32
	HasFin      bool
}

// Guard watches one connection for the signs of a pause. Every time is monotonic and positive.
type Guard struct {
	// restart is not nil from such a sign until the guest's first new data after the probe.
	restart *restart
	// next is the end of the data that has arrived in order.
	next seqnum.Value
	// fullSegmentEnd ends the last full segment, and fullSegmentSize is the largest one's size.
	fullSegmentEnd seqnum.Value
	// bulkEnd ends the last data that may have waited in the guest's queue.
	bulkEnd seqnum.Value
	// lastData and lastBulkData are the arrival times of new data.
	lastData, lastBulkData time.Duration
	// timestamp is the guest's newest, dataTimestamp that of its last new data, and burstTimestamp that of its last burst.
	timestamp, dataTimestamp, burstTimestamp uint32
	// clockOffset is the guest's timestamp minus the time of its arrival, in milliseconds.
	clockOffset          uint32
	mss, fullSegmentSize uint16
	hasTimestamps        bool
	isLinux              bool
	// isLastDataOneByte tells a retransmission of one byte from a window probe.
	isLastDataOneByte bool
	// isAtEdge means that the last new data filled the window.
	isAtEdge bool
}

// Open takes the guest's SYN-ACK. mss is the payload size of a full segment.
func (g *Guard) Open(sequence seqnum.Value, options []byte, mss int, now time.Duration) {
	parsed := header.ParseSynOptions(options, true)
	*g = Guard{
		next: sequence + 1, fullSegmentEnd: sequence, lastData: now, mss: uint16(mss),
		hasTimestamps: parsed.TS, timestamp: parsed.TSVal, dataTimestamp: parsed.TSVal, clockOffset: parsed.TSVal - convertToTicks(now),
		// Linux puts the window scale last. The BSDs, macOS and Windows, whose persist timers differ, do not.
		isLinux: parsed.WS < 0 || options[len(options)-header.TCPOptionWSLength] == header.TCPOptionWS,
	}
}

func convertToTicks(now time.Duration) uint32 { return uint32(now / time.Millisecond) }

func subtractTicks(later, earlier uint32) time.Duration {
	return time.Duration(int32(later-earlier)) * time.Millisecond
}

// Observe takes each segment after the handshake. received is the engine's RCV.NXT, which may lag, and edge the end of its window.
// It reports whether the segment is a full one or directly follows one, which the engine should acknowledge at once:
// a delayed ACK would leave the end of a burst unacknowledged for most of the time, and so at most pauses.
func (g *Guard) Observe(in Segment, received, edge seqnum.Value, isPaused bool, now time.Duration) (isBurst bool) {
	if g.next.LessThan(received) {
		g.next = received
	}
	end := in.Sequence.Add(seqnum.Size(in.PayloadSize))
	if in.PayloadSize > 0 && edge.LessThan(end) {
		return false // The engine keeps a part at most, which received will show.
	}
	isNew := in.Sequence.LessThanEq(g.next) && g.next.LessThan(end)
	if !isNew && g.hasTimestamps && subtractTicks(in.Timestamp, g.timestamp) < 0 {
		return false
	}
	// The segment has waited in the host's queue, or the guest's clock was stopped. A probe settles which.
	offset := in.Timestamp - convertToTicks(now)
	isDelayed := g.hasTimestamps && g.isLinux && subtractTicks(g.clockOffset, offset) >= minGuestTimeout && (g.restart == nil || g.IsWithholding())
	if g.timestamp = in.Timestamp; !isDelayed {
		g.clockOffset = offset
	}
	switch {
	case isNew:
		if isBurst = g.handleNewData(in, end, edge, now); isDelayed && g.isBulkFrom(in.Sequence) {
			g.requestProbe(now)
		}
	case in.PayloadSize <= 1 && in.Sequence == g.next-1 && (in.PayloadSize == 0 || !g.isLastDataOneByte):
		// This is a window probe or a keepalive, for which the guest ignores an old ACK.
		if r := g.restart; r != nil && r.phase == phaseSmallWindow {
			r.enterPhase(r.phase, now)
		}
	case in.PayloadSize > 0 && end.LessThanEq(g.next):
		g.handleDuplicate(in, isPaused, now)
	case in.PayloadSize == 0 && g.restart != nil && g.restart.phase == phaseProbing && g.restart.actionCount > 0:
		g.handleProbeAnswer(in, g.hasTimestamps && !isDelayed, now)
	}
	if in.HasFin && end == g.next {
		g.restart = nil
	}
	return isBurst
}

func (g *Guard) handleNewData(in Segment, end, edge seqnum.Value, now time.Duration) (isBurst bool) {
	isBurst, g.isLastDataOneByte = g.next == g.fullSegmentEnd, in.PayloadSize == 1
	if in.PayloadSize >= int(g.mss)-header.TCPOptionsMaximumSize {
		isBurst, g.fullSegmentEnd, g.fullSegmentSize = true, end, max(g.fullSegmentSize, uint16(in.PayloadSize))
	}
	if g.restart != nil && !g.IsWithholding() {
		if g.restart.phase != phaseFullWindow {
			// This data has waited like a full segment, and the next pause may interrupt it.
			isBurst, g.fullSegmentEnd = true, end
		}
		g.restart = nil
	}
	if isBurst {
		g.burstTimestamp = in.Timestamp
	}
	// A partial segment need not end a burst. The rest follows promptly, or when the window opens.
	isContinued := g.next == g.bulkEnd && g.next.LessThan(g.fullSegmentEnd.Add(seqnum.Size(g.mss))) &&
		(g.isAtEdge || subtractTicks(in.Timestamp, g.burstTimestamp) < minGuestTimeout)
	if isBurst || isContinued && g.fullSegmentSize != 0 {
		g.bulkEnd, g.lastBulkData = end, now
	}
	g.next, g.lastData, g.dataTimestamp, g.isAtEdge = end, now, in.Timestamp, end.Size(edge) < SmallWindow
	return isBurst
}

// isBulkFrom reports whether data from sequence on may have waited in the guest's queue. BBR ignores the rate of other data.
func (g *Guard) isBulkFrom(sequence seqnum.Value) bool {
	return g.fullSegmentSize != 0 && sequence.LessThan(g.bulkEnd)
}

func (g *Guard) handleDuplicate(in Segment, isPaused bool, now time.Duration) {
	isInterrupted := isPaused || g.IsWithholding()
	var timeout time.Duration
	if g.hasTimestamps {
		timeout = subtractTicks(in.Timestamp, g.dataTimestamp)
		if timeout < minRetransmissionDelay || !isInterrupted && !g.isBulkFrom(in.Sequence) {
			return
		}
	} else if !g.isBulkFrom(in.Sequence) || !isInterrupted && now-g.lastData < minRetransmissionDelay {
		return
	}
	if g.restart != nil && g.restart.phase == phaseReverting && g.restart.actionCount > 0 {
		g.restart.enterPhase(phaseSmallWindow, now)
		return
	}
	g.requestProbe(now)
	if r := g.restart; !r.hasRetransmission {
		r.hasRetransmission, r.firstTimeout = true, timeout
	} else if r.secondTimeout == 0 && timeout-r.firstTimeout >= minRetransmissionDelay {
		r.secondTimeout = timeout
	}
	g.restart.sequence = in.Sequence
}

// requestProbe begins a restart, or returns to its first phase.
func (g *Guard) requestProbe(now time.Duration) {
	if g.restart == nil {
		g.restart = &restart{startTime: g.lastData}
	} else if g.IsWithholding() {
		return
	}
	g.restart.enterPhase(phaseProbing, now)
}

// Resume takes each resume of the connection. pausedAt equals now if there was no pause.
func (g *Guard) Resume(pausedAt, now time.Duration) {
	if g.restart != nil && g.restart.phase == phaseFullWindow {
		g.restart = nil
	}
	// The guest's retransmission may arrive after the resume, but precedes the answer to a probe.
	if g.restart == nil && now-pausedAt >= minGuestTimeout && g.lastBulkData != 0 && pausedAt-g.lastBulkData < minGuestTimeout {
		g.requestProbe(now)
	}
	switch r := g.restart; {
	case r == nil:
	case g.IsWithholding() || !r.isAnswered:
		r.startTime, r.hasDoubtfulAnswer = min(r.startTime, pausedAt), false
		r.enterPhase(phaseProbing, now)
	default:
		r.enterPhase(r.phase, now) // The pause may have lost its packets.
	}
}

// Close ends a restart, because the connection has ended or the guest has sent a RST. Only an exact
// acknowledgment number makes the guest answer with a RST that the engine accepts.
func (g *Guard) Close() { g.restart = nil }
