package tcp

import (
	"encoding/binary"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/model"
)

// QEMU's loadvm looks like a pause. So after a pause on one host, the connection sends one probe, and continues without
// waiting. Only an answer that has provably left the guest after all its known progress can show an earlier copy
// (journal/bugs/restore-on-the-same-host-splices-a-stream.md).

// RestoreEvidence is what a segment shows about a guest that has continued after a pause.
type RestoreEvidence uint8

// The results of InspectResumedSegment.
const (
	// RestoreUndecided means that the segment does not advance the connection.
	RestoreUndecided RestoreEvidence = iota
	// RestoreUnprovable means that the guest has answered correctly, or that a later answer may be behind only because it is late.
	RestoreUnprovable
	RestoreProven
)

// restoreProbeCycle is the number of epochs after which a probe's byte is used again.
const restoreProbeCycle = 4096

// SetRestoreProbe requests a probe after the Resume of the pause with epoch, or cancels it if that is 0. Only Linux with SACK marks its answer.
//
// The probe's byte precedes the stream by more than sender.acknowledgedTail, so no segment with another purpose can have contained it.
func (c *Conn) SetRestoreProbe(epoch model.Epoch) {
	l := &c.lineage
	l.isRestoreProbeDue = epoch != 0 && l.hasSeenHandshake && c.hasSACK && c.isGuestLinux && !c.send.isUnconfirmed
	l.isRestoreProbeSent, l.restoreProbeOffset = false, uint16(AcknowledgedTailSize)+1+uint16(epoch%restoreProbeCycle)
}

// getRestoreProbeDistance returns the distance from the probe's byte to SND.UNA.
func (c *Conn) getRestoreProbeDistance() uint64 {
	return c.send.acknowledgedCount + uint64(c.lineage.restoreProbeOffset)
}

func (c *Conn) getRestoreProbeSequence() seqnum.Value {
	return c.send.unacknowledged - seqnum.Value(c.getRestoreProbeDistance())
}

// canSendRestoreProbe reports whether a probe is due, and may have acknowledgment.
func (c *Conn) canSendRestoreProbe(acknowledgment seqnum.Value) bool {
	// The guest's firewall may reject a byte that is a whole window before SND.NXT.
	return c.lineage.isRestoreProbeDue && uint64(c.send.getOutstanding())+c.getRestoreProbeDistance() < uint64(c.send.maxWindow) &&
		c.avoidCookie(c.getRestoreProbeSequence(), acknowledgment) == c.getRestoreProbeSequence()
}

// emitRestoreProbe takes nil for the probe of a repair, which has the held ACK.
func (c *Conn) emitRestoreProbe(fields *repairAck, now time.Duration) {
	c.emitSegment(segment{sequence: c.getRestoreProbeSequence(), flags: header.TCPFlagAck, payloadSize: 1, isProbe: fields == nil, repair: fields}, now)
	c.lineage.isRestoreProbeDue, c.lineage.isRestoreProbeSent = false, true
}

// flushRestoreProbe precedes the ACK and the data of a resume, which would give the guest a new timestamp.
func (c *Conn) flushRestoreProbe(allowance Allowance, now time.Duration) (isHeldBack bool) {
	// A repair sends the byte in its first probe.
	if c.repair != nil || c.receive.hasFin || !c.canSendRestoreProbe(c.receive.next) {
		return false
	}
	if allowance.DataSize > 0 {
		c.emitRestoreProbe(&repairAck{acknowledgment: c.receive.next, window: c.receive.getWindow()}, now)
	}
	return c.lineage.isRestoreProbeDue
}

// InspectResumedSegment takes packet, an argument for Input, before that. The caller knows that the host has
// read it after every segment that has advanced the connection, which ends with any result but RestoreUndecided.
func (c *Conn) InspectResumedSegment(packet []byte, now time.Duration) RestoreEvidence {
	var in incoming
	if c.state != stateSynchronized || c.send.isUnconfirmed || c.receive.hasFin || c.IsCheckingLineage() {
		return RestoreUnprovable
	} else if !c.parseSegment(packet, &in) {
		return RestoreUndecided
	}
	answersProbe := in.flags == header.TCPFlagAck && len(in.payload) == 0 && in.getDuplicateSize() == 1
	// Any other ACK, also the answer to an earlier probe, may have waited in a queue of the guest while later segments overtook it.
	answersRestoreProbe := answersProbe && c.lineage.isRestoreProbeSent && seqnum.Value(binary.BigEndian.Uint32(in.sackBlocks)) == c.getRestoreProbeSequence()
	hasNewEcho := in.timestampEcho != c.lineage.provenEcho && !isEchoOlder(in.timestampEcho, c.lineage.provenEcho, c.timestamps.read(now))
	switch {
	case answersRestoreProbe && (c.isOutdated(&in, now) || c.lacksOutput(&in)):
		return RestoreProven
	case answersProbe, hasNewEcho, c.receive.next.LessThan(in.getPayloadEnd()), c.send.unacknowledged.LessThan(in.acknowledgment):
		return RestoreUnprovable
	}
	return RestoreUndecided
}

// lacksOutput reports whether the bare ACK in precedes the end of the guest's data. A true successor
// lowers the sequence number of an ACK only to the edge of a window that has shrunk.
func (c *Conn) lacksOutput(in *incoming) bool {
	least := c.receive.next
	if c.write.hasSentBulk {
		least -= WindowUnit // The scale rounds down the edge of a window that the guest may have filled.
	}
	return c.lineage.isWindowUnshrunk && c.isGuestLinux && in.sequence.LessThan(least)
}

// recordWindow takes the fields of each outgoing ACK, and the edge that was advertised before it.
// Linux accepts a zero window even from a late segment.
func (c *Conn) recordWindow(acknowledgment seqnum.Value, window uint16, previousEdge seqnum.Value) {
	if window == 0 || acknowledgment.Add((seqnum.Size(window)+1)<<c.receive.windowScale).LessThanEq(previousEdge) {
		c.lineage.isWindowUnshrunk = false
	}
}
