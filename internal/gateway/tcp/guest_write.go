package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// maxWriteSize keeps the start of an endless write comparable with current sequence numbers.
const maxWriteSize = 1 << 30

// guestWrite infers from the guest's segments where the last write of its application began. Linux
// marks a flight that includes such a beginning as application-limited, and BBR ignores its delivery rate.
//
// A run is the data up to a segment that leaves the guest's queue empty. In doubt, a run continues the previous write.
type guestWrite struct {
	start, runStart seqnum.Value
	// mss is the payload size of the guest's full segments.
	mss seqnum.Size
	// acknowledgment and timestamp are those of the guest's last segment with new data.
	acknowledgment seqnum.Value
	timestamp      uint32
	// baseDelay is the result of getRelativeDelay for a segment that has not waited. A probe's answer measures it.
	// Each announced pause adds its length, because the guest's clock may have stopped.
	baseDelay time.Duration
	// hasPartialAck means that the write has continued after an ACK for a part of it.
	hasPartialAck bool
	// hasFilledWindow means that the last segment left no room for a full one.
	hasFilledWindow bool
	// isLastSegmentFull means that the last segment had exactly mss bytes, which the end of a write rarely has.
	isLastSegmentFull bool
	// isLastRunLong means that the last complete run had several segments. An earlier window may have ended it.
	isLastRunLong bool
	// hasSentBulk means that any run had. Otherwise BBR is still in its startup, and never lowers its rate.
	hasSentBulk bool
}

// isRunOpen reports whether the guest probably has more data after next.
func (w *guestWrite) isRunOpen(next seqnum.Value) bool { return w.runStart != next }

// isContinuedBy reports whether the data from next on, in a segment with acknowledgment, belongs to the same write.
func (w *guestWrite) isContinuedBy(next, acknowledgment seqnum.Value) bool {
	isReply := acknowledgment != w.acknowledgment
	return w.isRunOpen(next) || (w.isLastRunLong && !isReply)
}

// addSegment takes the segment with the data from RCV.NXT on. edge is the end of the advertised window.
// It reports whether the segment is part of a run of several.
func (w *guestWrite) addSegment(in *incoming, receive *receiver, edge seqnum.Value) (isBulk bool) {
	next := receive.next
	if !w.isContinuedBy(next, in.acknowledgment) {
		w.start = next
	} else if w.start.Size(next) > maxWriteSize {
		w.start = next - maxWriteSize/2
	}
	w.hasPartialAck = w.start.LessThan(receive.acknowledged)
	w.acknowledgment = in.acknowledgment
	w.timestamp, w.baseDelay = in.timestamp, 0

	end := in.getPayloadEnd()
	w.hasFilledWindow = int32(edge-end) < int32(w.mss)
	w.isLastSegmentFull = len(in.payload) == int(w.mss)
	// The host may have cut the guest's segments to a smaller MTU, so the run's size counts as well.
	isFull := len(in.payload) >= int(w.mss)-header.TCPOptionsMaximumSize || w.runStart.Size(end)%w.mss == 0
	hasMore := isFull || int32(edge-end) < smallRepairWindow || !in.flags.Contains(header.TCPFlagPsh)
	isBulk = hasMore || w.isRunOpen(next)
	w.hasSentBulk = w.hasSentBulk || isBulk
	if !hasMore {
		w.runStart = end
		w.isLastRunLong = isBulk
	}
	return isBulk
}

// openGuestWrite takes the guest's SYN-ACK.
func (c *Conn) openGuestWrite(in *incoming, options header.TCPSynOptions) {
	c.write = guestWrite{start: in.sequence + 1, runStart: in.sequence + 1, mss: seqnum.Size(c.send.mss), timestamp: options.TSVal}
	c.lineage.isWindowUnshrunk, c.lineage.hasSeenHandshake = true, true
	// Linux puts the window scale last. The BSDs, macOS and Windows, whose persist timers differ, do not.
	c.isGuestLinux = options.WS < 0 || in.options[len(in.options)-header.TCPOptionWSLength] == header.TCPOptionWS
}
