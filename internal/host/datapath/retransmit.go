package datapath

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/datapath/snoop"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

const (
	// lossPeriod is the time for which the agent copies segments after a sign of loss: a guest's retransmission
	// timeout for that guest, and a gateway's SACK for all guests. A path without loss costs no copy.
	lossPeriod = 10 * time.Second
	// minGuestTimeout tells a timeout from a tail loss probe, which a gateway that is a few milliseconds late already causes.
	minGuestTimeout = 150 * time.Millisecond
)

// retransmitter runs the snoop.Cache of an attachment. Attachment.mutex guards it.
type retransmitter struct {
	cache snoop.Cache
	// lossUntil ends the guest's own lossPeriod.
	lossUntil time.Duration
	// deadline is that of timer, or zero if timer is not running.
	deadline time.Duration
	timer    *time.Timer
	isClosed bool
	// overdue holds the packets that move with the VM, once isClosed.
	overdue [][]byte
}

func (plane *Plane) getUptime() time.Duration { return time.Since(plane.startTime) }

// shouldCacheLocked takes the first segment of a run from one connection, and reports whether to copy
// the run, and whether the guest has sent that segment before.
func (attached *Attachment) shouldCacheLocked(key conntrack.Key, outbound *packet.Packet) (shouldCache, isRetransmission bool) {
	start, end := outbound.GetSequenceRange()
	r, now := &attached.retransmitter, attached.plane.getUptime()
	if outbound.TCP.Flags().Contains(header.TCPFlagRst) {
		r.cache.Remove(key)
	}
	r.cache.UpdateTimestamp(key, outbound, now)
	isTracked, retransmissionDelay := attached.connections.TrackGuestSequence(key, start, end, now)
	if retransmissionDelay >= minGuestTimeout {
		wasLossy := now < r.lossUntil
		if r.lossUntil = now + lossPeriod; !wasLossy {
			attached.reviewFlowsLocked()
		}
	}
	isLossy := now < max(r.lossUntil, time.Duration(attached.plane.lossUntil.Load()))
	// Without timestamps, a SYN cookie or a repeated SYN-ACK gives Linux no RTT sample, and its first timeout is then 3 s.
	mayLackRoundTrip := start != end && outbound.GetTimestampValue() == 0 &&
		(attached.connections.IsFirstFlight(key, start) || attached.connections.IsFirstSegment(key, start))
	return isTracked && (isLossy || mayLackRoundTrip), retransmissionDelay > 0
}

// cacheSegment takes a packet of the connection key as it enters the tunnel.
func (attached *Attachment) cacheSegment(key conntrack.Key, data []byte) {
	var outbound packet.Packet
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	if r := &attached.retransmitter; !r.isClosed && packet.Parse(data, &outbound) == nil {
		attached.scheduleRetransmissionLocked(r.cache.Store(key, &outbound, attached.plane.getUptime()))
	}
}

// inspectAckLocked takes each TCP packet that the guest is about to receive.
func (attached *Attachment) inspectAckLocked(key conntrack.Key, inbound *packet.Packet) {
	plane := attached.plane
	if len(inbound.ListSACKBlocks()) > 0 {
		plane.lossUntil.Store(int64(plane.getUptime() + lossPeriod))
		plane.endLease()
		if gateway := plane.Mesh.GetPeer(attached.connections.GetIncarnation(key)); gateway != nil {
			plane.requestMTUCheck(gateway, key.GatewayPort)
		}
	}
	if cache := &attached.retransmitter.cache; !cache.IsEmpty() {
		batch := outboundBatch{attached: attached}
		cache.SendImported(key, inbound, batch.queueCopyLocked)
		batch.sendCopies()
		attached.scheduleRetransmissionLocked(cache.Acknowledge(key, inbound, plane.getUptime()))
	}
}

// inspectICMPLocked takes each other packet. A gateway's "network unreachable" names data that an outage
// has lost. Its copies are no duplicates, so a congested gateway gets them too.
func (attached *Attachment) inspectICMPLocked(inbound *inboundPacket) {
	now := attached.plane.getUptime()
	if lost, isValid := inbound.ParseUnreachable(); isValid && attached.plane.congested.isCongested(inbound.gateway, now) {
		key := conntrack.Key{Gateway: inbound.Source, GatewayPort: lost.DestinationPort, GuestPort: lost.SourcePort}
		batch := outboundBatch{attached: attached}
		attached.retransmitter.cache.SendRequested(key, seqnum.Value(lost.Sequence), now, batch.queueCopyLocked)
		batch.sendCopies()
	}
}

func (attached *Attachment) scheduleRetransmissionLocked(deadline time.Duration) {
	r := &attached.retransmitter
	if deadline == 0 || r.deadline != 0 && r.deadline <= deadline {
		return
	}
	r.deadline = deadline
	if delay := deadline - attached.plane.getUptime(); r.timer == nil {
		r.timer = time.AfterFunc(delay, attached.handleRetransmissionTimer)
	} else {
		r.timer.Reset(delay)
	}
}

func (attached *Attachment) handleRetransmissionTimer() {
	attached.retransmitSegments(func(r *retransmitter, send snoop.SendFunc) {
		r.deadline = 0
		now := attached.plane.getUptime()
		deadline := r.cache.Retransmit(now, func(key conntrack.Key, data []byte) {
			if !attached.plane.congested.isCongested(attached.connections.GetIncarnation(key), now) {
				send(key, data)
			}
		})
		attached.scheduleRetransmissionLocked(deadline)
	})
}

// closeRetransmitter retransmits a last time.
func (attached *Attachment) closeRetransmitter() {
	attached.retransmitSegments(func(r *retransmitter, send snoop.SendFunc) {
		r.overdue = r.cache.Flush(send)
		r.isClosed = true
		attached.countReplaySizeLocked()
		if r.timer != nil {
			r.timer.Stop()
		}
	})
}

// GetOverdueSegments returns the packets for the handoff of a disconnected VM. After a cut of this
// host, the guest itself would retransmit them only after its backed-off timeout.
func (attached *Attachment) GetOverdueSegments() [][]byte {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	return attached.retransmitter.overdue
}

// ForwardOverdueSegments sends those packets to the host of next, for a hypervisor that carries no handoff.
func (attached *Attachment) ForwardOverdueSegments(next model.Location) {
	sender := attached.plane.acquireSender()
	defer attached.plane.releaseSender(sender)
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	header := tunnel.Header{VNI: attached.vm.VNI, VM: next.VM, Epoch: next.Epoch, HopCount: tunnel.GuestCopyHopCount}
	for _, data := range attached.retransmitter.overdue {
		var outbound packet.Packet
		if packet.Parse(data, &outbound) == nil {
			header.Incarnation = attached.connections.GetIncarnation(getOutboundKey(&outbound))
			datagram := sender.Reserve(next.Host.Endpoint, tunnel.HeaderSize+len(data))
			header.Encode(datagram)
			copy(datagram[tunnel.HeaderSize:], data)
			attached.plane.metrics.forwarded.countTraffic(1, len(data))
		}
	}
}

// bufferOverdueSegment takes a packet from ForwardOverdueSegments.
func (batch *inboundBatch) bufferOverdueSegment(segment inboundPacket) (dropReason string) {
	plane, id := batch.plane, batch.header.VM
	segment.isFromGuest = true
	plane.UpdateTable(func(table *placement.Table, _ time.Time) {
		switch {
		case !table.GetEntry(id).Prepared:
			dropReason = "unknown_vm"
		case !plane.bufferPacket(id, segment):
			dropReason = "buffer_full"
		}
	})
	return dropReason
}

func getInboundKey(inbound *packet.Packet) conntrack.Key {
	return conntrack.Key{Gateway: inbound.Source, GatewayPort: inbound.TCP.SourcePort(), GuestPort: inbound.TCP.DestinationPort()}
}

func getOutboundKey(outbound *packet.Packet) conntrack.Key {
	return conntrack.Key{Gateway: outbound.Destination, GatewayPort: outbound.TCP.DestinationPort(), GuestPort: outbound.TCP.SourcePort()}
}

// importSegments takes the previous host's overdue segments.
func (attached *Attachment) importSegments(segments [][]byte) {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	for _, data := range segments {
		var outbound packet.Packet
		if packet.Parse(data, &outbound) != nil || outbound.TCP == nil || outbound.Source != attached.address {
			attached.plane.CountDrops("malformed_packet", 1)
			continue
		}
		key := getOutboundKey(&outbound)
		attached.scheduleRetransmissionLocked(attached.retransmitter.cache.Import(key, &outbound, attached.plane.getUptime()))
	}
}

// retransmitSegments calls run under Attachment.mutex, and sends the packets whose gateway is alive.
func (attached *Attachment) retransmitSegments(run func(*retransmitter, snoop.SendFunc)) {
	batch := outboundBatch{attached: attached}
	attached.mutex.Lock()
	run(&attached.retransmitter, batch.queueCopyLocked)
	attached.mutex.Unlock()
	batch.sendCopies()
}

// queueCopyLocked is a snoop.SendFunc for a caller that holds Attachment.mutex.
func (batch *outboundBatch) queueCopyLocked(key conntrack.Key, data []byte) {
	attached := batch.attached
	batch.gateway = attached.plane.Mesh.GetPeer(attached.connections.GetIncarnation(key))
	var outbound packet.Packet
	if batch.gateway != nil && packet.Parse(data, &outbound) == nil {
		if tunnel.Overhead+len(data) > tunnel.MinMTU {
			attached.plane.requestMTUCheck(batch.gateway, key.GatewayPort)
		}
		outbound.WriteWithin(batch.getInnerMTU(key.GatewayPort), func(size int) []byte { return batch.reservePacket(key.GatewayPort, size) })
	}
}

func (batch *outboundBatch) sendCopies() {
	if batch.packetCount > 0 {
		batch.attached.plane.metrics.retransmissions.Add(float64(batch.packetCount))
		batch.EndBatch()
	}
}
