package tcp

import (
	"encoding/binary"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// SACK blocks repair a Linux guest with BBR in three round trips, without ICMP, timestamps or any of its timers:
//
//	restartRequesting  a report of a duplicate (RFC 2883) opens its congestion window, and it sends a further segment at its old rate
//	restartResampling  the SACK for that segment is the low rate sample, and causes a small fast retransmission
//	restartResampled   the ACK for that retransmission replaces the sample with one of a round trip
//
// A guest that sends no further segment has no more data, or does not use BBR. chooseWindow then continues.

const (
	// maxRequestCount bounds the returns to restartRequesting, and maxResamplingCount the transmissions of the SACK.
	maxRequestCount    = 3
	maxResamplingCount = 4
	// requestProbeSize tells the answer to the probe of a request from earlier ones, since the guest reports it as a duplicate.
	requestProbeSize = 2
	// sampleMargin covers a round trip that the guest has measured with timestamps, in whole milliseconds.
	sampleMargin = 2 * time.Millisecond
)

// repairAck holds the fields of an ACK that are not those of the receiver.
type repairAck struct {
	acknowledgment seqnum.Value
	window         seqnum.Size
}

func (c *Conn) emitRepairAck(fields repairAck, now time.Duration, blocks ...header.SACKBlock) {
	var options []byte
	if len(blocks) > 0 {
		options = append([]byte{header.TCPOptionNOP, header.TCPOptionNOP}, make([]byte, 2+8*len(blocks))...)
		header.EncodeSACKBlocks(blocks, options[2:])
	}
	c.emitSegment(segment{sequence: c.send.getAcceptableSequence(), flags: header.TCPFlagAck, options: options, repair: &fields}, now)
}

// beginRequest needs the guest's exact SND.UNA in guestUnacknowledged. A higher value acts as a window of one segment.
func (r *restart) beginRequest() {
	r.requestCount++
	r.hasAcknowledgedGap = false
	r.enterPhase(restartRequesting)
}

// requestSegment precedes a probe, whose answer shows that the guest has sent no further segment.
func (c *Conn) requestSegment(now time.Duration) {
	start, end := c.restart.guestUnacknowledged, c.receive.next
	if c.hasLostGuestData() {
		end = c.restart.guestNext
	}
	window := min(start.Size(end)+c.write.mss, start.Size(c.receive.edge))
	c.emitRepairAck(repairAck{start, window}, now, header.SACKBlock{Start: start - 1, End: start})
}

func (r *restart) getProbeSize() int {
	if r.phase == restartRequesting {
		return requestProbeSize
	}
	return 1
}

// reportsProbe reports whether a bare ACK answers a probe of the current phase.
func (c *Conn) reportsProbe(in *incoming) bool {
	blocks := in.sackBlocks
	if len(blocks) == 0 {
		return c.restart.attemptCount > 2 // A guest can disable its reports of duplicates.
	}
	return binary.BigEndian.Uint32(blocks[4:])-binary.BigEndian.Uint32(blocks) == uint32(c.restart.getProbeSize())
}

// observeRequestedData takes each segment with data that is no copy of the host.
func (c *Conn) observeRequestedData(in *incoming, now time.Duration) {
	switch r := c.restart; {
	case r.phase == restartRequesting && r.guestUnacknowledged.LessThan(in.sequence):
		r.requestedBlock = header.SACKBlock{Start: in.sequence, End: in.getPayloadEnd()}
		r.enterPhase(restartResampling)
	case r.phase == restartResampling && in.sequence.LessThan(r.requestedBlock.Start):
		r.awaitValidSample(now)
	}
}

// awaitValidSample delays the ACK that replaces the guest's rate sample. Linux discards a sample that is
// shorter than its minimum round trip, which the path to the previous host may have set.
func (r *restart) awaitValidSample(now time.Duration) {
	r.enterPhase(restartResampled)
	r.isDue, r.deadline = false, now+min(r.previousRoundTrip, minGuestTimeout/2)+sampleMargin
	r.isHeldAckUnsafe = true // Data would open the window.
}

// getGapStart leaves a gap of one byte before the requested segment, or else of the lost data.
func (c *Conn) getGapStart() seqnum.Value {
	if start := c.restart.requestedBlock.Start - 1; start.LessThan(c.receive.next) {
		return start
	}
	return c.receive.next
}

func (c *Conn) acknowledgeRequestedData(now time.Duration) {
	r := c.restart
	// With an old echo, the guest would take its timeouts for spurious, and then not retransmit the gap again.
	c.timestamps.recent = r.timestamp
	acknowledgment := c.getGapStart()
	if acknowledgment == r.guestUnacknowledged {
		// Without a higher acknowledgment number, Linux shrinks a window only to zero.
		c.emitRepairAck(repairAck{acknowledgment, 0}, now)
	}
	c.emitRepairAck(repairAck{acknowledgment, smallRestartWindow}, now, r.requestedBlock)
	r.hasAcknowledgedGap = true
	r.startAttemptTimer(now)
}
