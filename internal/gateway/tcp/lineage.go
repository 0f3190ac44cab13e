package tcp

import (
	"hash/crc32"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// A guest that continues from an earlier copy of itself sends other bytes under sequence numbers that are used. Its RCV.NXT,
// SND.NXT or TS.Recent is then behind what the discarded copy has shown, but only until it gets an acceptable segment.
// So a checked connection sends nothing but unacceptable probes until the guest has shown them (journal/guest-lineage.md).

const (
	// probeDistance separates a probe's byte from SND.UNA.
	probeDistance = 2
	// farProbeAttempt is the first attempt with a second probe, for a guest whose numbers are behind in both directions.
	farProbeAttempt = 3
	// farProbeDistance puts the numbers of that probe outside every window.
	farProbeDistance = 1 << 30
	// maxEchoLead is the number of milliseconds by which an echo of a previous gateway's clock may be ahead of this one.
	maxEchoLead = 1 << 20
	// maxSampleSize is below any MSS, so that one retransmitted segment covers a dataSample.
	maxSampleSize = 512
)

// dataSample describes the first bytes that a copy of the guest has sent.
type dataSample struct {
	start    seqnum.Value
	size     seqnum.Size
	checksum uint32
}

// lineage holds values of the gateway's timestamp clock, or 0 for none.
type lineage struct {
	// dataTimestamp is that of the arrival of the guest's last new data.
	dataTimestamp uint32
	// provenEcho is the newest that the guest has echoed, up to dataTimestamp. An idle guest may therefore go back.
	provenEcho uint32
	// expectedEcho is that of the resume before sample, which may precede any new echo. A successor with an older echo lacks the ACK for sample.
	expectedEcho, resumeTimestamp uint32
	sample                        dataSample
	isCopyNew                     bool
	check                         ovgatev1.LineageCheck
	isRolledBack                  bool
	isProbeDue                    bool
	attemptCount                  uint8
	// isWindowUnshrunk is set while this Conn has sent every window of the connection, and none was zero or has lowered the edge.
	isWindowUnshrunk bool
	// hasSeenHandshake means that sender.acknowledgedCount covers the whole stream.
	hasSeenHandshake bool
	// restoreProbeOffset is the distance from the byte of the last pause's probe to the start of the stream.
	restoreProbeOffset                    uint16
	isRestoreProbeDue, isRestoreProbeSent bool
	// probeAt is the time of the check's next attempt. It is 0 while the owner has paused the connection.
	probeAt time.Duration
}

// isEchoOlder reports whether the timestamp left precedes right, if both are set and less than 49 days old at current.
func isEchoOlder(left, right, current uint32) bool {
	return left != 0 && right != 0 && current+maxEchoLead-left > current+maxEchoLead-right
}

// recordLineage takes an acceptable segment before it is processed.
func (c *Conn) recordLineage(in *incoming, now time.Duration) {
	if !c.timestamps.isEnabled {
		return
	}
	l, current := &c.lineage, c.timestamps.read(now)
	if len(in.payload) > 0 && c.receive.next.LessThan(in.getPayloadEnd()) || in.flags.Contains(header.TCPFlagFin) && !c.receive.hasFin {
		l.dataTimestamp = current
		if data := in.payload[:min(len(in.payload), maxSampleSize)]; l.isCopyNew && len(data) > 0 {
			l.expectedEcho, l.isCopyNew = l.resumeTimestamp, false
			if c.isPaused {
				l.expectedEcho = current
			}
			l.sample = dataSample{in.sequence, seqnum.Size(len(data)), crc32.ChecksumIEEE(data)}
		}
	}
	echo := in.timestampEcho
	if l.dataTimestamp == 0 || isEchoOlder(l.dataTimestamp, echo, current) {
		echo = l.dataTimestamp
	}
	if l.provenEcho == 0 || isEchoOlder(l.provenEcho, echo, current) {
		l.provenEcho = echo
	}
}

// mayLackSampleEcho reports whether the guest's input may have a hole, while it has not echoed expectedEcho. It then takes the
// number of an ACK at SND.NXT, but not its timestamp (RFC 7323, section 4.3), and passesSampleCheck would wait for it forever.
func (c *Conn) mayLackSampleEcho(now time.Duration) bool {
	s, l := &c.send, &c.lineage
	return len(s.flights) > 0 && (s.probeCount > 0 || s.backoff > 0) && !c.isHoldingAck() &&
		isEchoOlder(l.provenEcho, l.expectedEcho, c.timestamps.read(now))
}

// flushEchoAck precedes a due ACK with one at SND.UNA, whose timestamp such a guest takes.
func (c *Conn) flushEchoAck(now time.Duration) {
	if c.receive.isAckDue && c.mayLackSampleEcho(now) {
		c.emitSegment(segment{sequence: c.send.unacknowledged, flags: header.TCPFlagAck}, now)
		c.receive.isAckDue = true // A guest without a hole finds that segment unacceptable.
	}
}

// BeginCopy precedes the first progress of another copy of the guest.
func (c *Conn) BeginCopy() { c.lineage.isCopyNew = true }

// HasTimestamps reports whether a check can notice a copy that has sent as many other bytes as it has lost.
func (c *Conn) HasTimestamps() bool { return c.timestamps.isEnabled }

// CheckLineage pauses the connection. After the next Resume, it continues once a segment of the guest has passed check.
func (c *Conn) CheckLineage(check ovgatev1.LineageCheck, now time.Duration) {
	if c.state == stateSynchronized && !c.send.isUnconfirmed {
		c.Pause(now)
		c.lineage.check, c.lineage.attemptCount, c.preloadEnd = max(c.lineage.check, check), 0, 0
	}
}

// CheckLineage is Conn.CheckLineage.
func (e *Endpoint) CheckLineage(check ovgatev1.LineageCheck) {
	e.Conn.CheckLineage(check, e.stack.config.Now())
}

// IsCheckingLineage reports whether Input must get only the segments of the copy that is to continue.
func (c *Conn) IsCheckingLineage() bool {
	return c.lineage.check != ovgatev1.LineageCheck_LINEAGE_CHECK_UNSPECIFIED
}

// IsRolledBack reports whether the guest has failed a check. The connection then takes no further segment.
func (c *Conn) IsRolledBack() bool { return c.lineage.isRolledBack }

// IsSegmentOutdated reports whether packet, an argument for Input, has left a guest that lacked progress which the connection has seen.
func (c *Conn) IsSegmentOutdated(packet []byte, now time.Duration) bool {
	var in incoming
	return c.state == stateSynchronized && !c.send.isUnconfirmed && c.parseSegment(packet, &in) && c.isOutdated(&in, now)
}

func (c *Conn) isOutdated(in *incoming, now time.Duration) bool {
	return in.flags.Contains(header.TCPFlagAck) &&
		(in.acknowledgment.LessThan(c.send.unacknowledged) || isEchoOlder(in.timestampEcho, c.lineage.provenEcho, c.timestamps.read(now)))
}

// passesLineageCheck takes each segment during a check.
func (c *Conn) passesLineageCheck(in *incoming, now time.Duration) bool {
	l, next := &c.lineage, c.receive.next
	switch {
	case l.isRolledBack:
		return false
	case in.flags.Contains(header.TCPFlagRst):
		return in.sequence == next
	case in.flags&(header.TCPFlagSyn|header.TCPFlagAck) != header.TCPFlagAck:
		return false
	}
	end := in.getPayloadEnd()
	if in.flags.Contains(header.TCPFlagFin) {
		end++
	}
	isBehind, isStrict := c.isOutdated(in, now), l.check == ovgatev1.LineageCheck_LINEAGE_CHECK_STRICT
	if !isBehind && l.check >= ovgatev1.LineageCheck_LINEAGE_CHECK_FIRST_ACK && isEchoOlder(in.timestampEcho, l.expectedEcho, c.timestamps.read(now)) {
		return l.passesSampleCheck(in)
	}
	if c.receive.isGuestBacklogged {
		next -= WindowUnit // Linux lowers a bare ACK's sequence number to the window's edge, which the scale rounds down.
	}
	// Only a bare ACK shows SND.NXT, or one less in a probe. Data may also be an agent's copy of an old segment.
	// A lenient check also allows for a late ACK: its evidence lasts, and a true successor would have answered a probe meanwhile.
	mayBeLate := l.check == ovgatev1.LineageCheck_LINEAGE_CHECK_LENIENT && l.attemptCount <= farProbeAttempt
	l.isRolledBack = end == in.sequence && !mayBeLate && (isBehind || isStrict && end.LessThan(next-1))
	return !isBehind && (!isStrict || next.LessThanEq(end))
}

// passesSampleCheck takes a segment of a guest that lacks the ACK for the sample. A true successor retransmits those bytes.
func (l *lineage) passesSampleCheck(in *incoming) bool {
	start, end, sampleEnd := l.sample.start, in.getPayloadEnd(), l.sample.start.Add(l.sample.size)
	switch {
	case len(in.payload) == 0:
		l.isRolledBack = end.LessThan(sampleEnd - 1)
	case start.LessThan(in.sequence):
	case sampleEnd.LessThanEq(end):
		offset := in.sequence.Size(start)
		l.isRolledBack = crc32.ChecksumIEEE(in.payload[offset:offset+l.sample.size]) != l.sample.checksum
		return !l.isRolledBack
	default:
		// Both copies have the bytes before the sample, and the guest repeats only those until it gets an ACK.
		l.isRolledBack = true
	}
	return false
}

// inputCheckedSegment ends the check if in passes it.
func (c *Conn) inputCheckedSegment(in *incoming, now time.Duration) {
	if !c.passesLineageCheck(in, now) {
		return
	}
	l := &c.lineage
	isResumed := l.probeAt != 0
	l.check, l.probeAt, l.isProbeDue, l.isCopyNew = ovgatev1.LineageCheck_LINEAGE_CHECK_UNSPECIFIED, 0, false, true
	c.timestamps.validUntil = 0
	if c.inputSegment(in, now); isResumed && c.state != stateClosed {
		c.Resume(now)
	}
}

func (c *Conn) startLineageProbes(now time.Duration) {
	c.lineage.probeAt, c.lineage.isProbeDue, c.lineage.attemptCount = now, true, 0
}

// getLineageDeadline is GetDeadline for a paused connection.
func (c *Conn) getLineageDeadline() time.Duration {
	if c.lineage.isProbeDue {
		return 0
	}
	return c.lineage.probeAt
}

func (c *Conn) runLineageTimer(now time.Duration) {
	if deadline := c.getLineageDeadline(); deadline != 0 && deadline <= now {
		c.lineage.isProbeDue = true
		if c.lineage.attemptCount > farProbeAttempt {
			c.owner.OnTimeout()
		}
	}
}

// emitLineageProbe sends a byte that ends before SND.UNA, so that the guest answers it without taking its timestamp or its ACK.
func (c *Conn) emitLineageProbe(now time.Duration) repairAck {
	fields := repairAck{acknowledgment: c.receive.next, window: c.receive.getWindow()}
	c.emitSegment(segment{sequence: c.avoidCookie(c.send.unacknowledged-probeDistance, fields.acknowledgment), flags: header.TCPFlagAck, payloadSize: 1, repair: &fields}, now)
	return fields
}

func (c *Conn) flushLineageProbe(allowance Allowance, now time.Duration, status *Status) {
	l := &c.lineage
	if !l.isProbeDue || allowance.DataSize == 0 {
		status.HasBacklog = l.isProbeDue
		return
	}
	fields := c.emitLineageProbe(now)
	if l.attemptCount >= farProbeAttempt {
		// Linux ignores a byte that is new to it and acknowledges unsent data. A firewall's RST for this probe is out of sequence.
		fields.acknowledgment -= farProbeDistance
		c.emitSegment(segment{sequence: c.avoidCookie(c.send.unacknowledged-seqnum.Value(farProbeDistance), fields.acknowledgment), flags: header.TCPFlagAck, repair: &fields}, now)
	}
	interval := max(min(repeatInterval<<l.attemptCount, MaxRetransmissionTimeout), 2*c.send.roundTrip.minimum, c.owner.GetMinTimeout())
	l.probeAt, l.isProbeDue, l.attemptCount = now+interval, false, min(l.attemptCount+1, longRepeatCount)
}

func (l *lineage) export() *ovgatev1.LineageSnapshot {
	return &ovgatev1.LineageSnapshot{
		DataTimestamp: l.dataTimestamp, ProvenEcho: l.provenEcho, ExpectedEcho: l.expectedEcho, IsCopyNew: l.isCopyNew, Check: l.check,
		SampleStart: uint32(l.sample.start), SampleSize: uint32(l.sample.size), SampleChecksum: l.sample.checksum,
	}
}

// importLineage assumes that a connection without a lineage has had data up to its snapshot.
func importLineage(snapshot *ovgatev1.ConnectionSnapshot) lineage {
	l := snapshot.Lineage
	if l == nil {
		return lineage{dataTimestamp: snapshot.Timestamp}
	}
	return lineage{
		dataTimestamp: l.DataTimestamp, provenEcho: l.ProvenEcho, expectedEcho: l.ExpectedEcho, isCopyNew: l.IsCopyNew, check: l.Check,
		sample: dataSample{seqnum.Value(l.SampleStart), seqnum.Size(min(l.SampleSize, maxSampleSize)), l.SampleChecksum},
	}
}
