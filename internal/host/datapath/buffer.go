package datapath

import (
	"bytes"
	"time"

	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// During a pause, each gateway loop sends up to one window of the VM's waiting data to the destination.
// A packet beyond these limits is dropped, and its gateway retransmits it after the resume.
const (
	maxVMBufferSize   = 4 << 20
	maxHostBufferSize = 64 << 20
	// bufferedPacketOverhead accounts for the inboundPacket of each buffered packet.
	bufferedPacketOverhead = 80
)

// packetBuffers holds the packets that arrive between Prepare and Resume.
type packetBuffers struct {
	queues         map[model.VMID]*packetQueue
	size, peakSize int
}

type packetQueue struct {
	packets []inboundPacket
	// arrivalTimes has an element for each of packets.
	arrivalTimes []time.Time
	size         int
}

// add copies inbound to the queue of id, and reports whether it had room.
func (buffers *packetBuffers) add(id model.VMID, inbound inboundPacket, now time.Time) bool {
	queue := buffers.queues[id]
	if queue == nil {
		queue = &packetQueue{}
		buffers.queues[id] = queue
	}
	size := len(inbound.Data) + bufferedPacketOverhead
	if queue.size+size > maxVMBufferSize || buffers.size+size > maxHostBufferSize || packet.Parse(bytes.Clone(inbound.Data), &inbound.Packet) != nil {
		return false
	}
	queue.packets = append(queue.packets, inbound)
	queue.arrivalTimes = append(queue.arrivalTimes, now)
	queue.size += size
	buffers.size += size
	buffers.peakSize = max(buffers.peakSize, buffers.size)
	return true
}

// removeStalePackets returns their number. The guest may have run on its source since they arrived.
func (buffers *packetBuffers) removeStalePackets(id model.VMID, now time.Time) (count int) {
	queue := buffers.queues[id]
	if queue == nil {
		return 0
	}
	for ; count < len(queue.packets) && now.Sub(queue.arrivalTimes[count]) > tunnel.MaxBufferAge; count++ {
		size := len(queue.packets[count].Data) + bufferedPacketOverhead
		queue.size -= size
		buffers.size -= size
	}
	clear(queue.packets[:count])
	queue.packets = queue.packets[count:]
	queue.arrivalTimes = queue.arrivalTimes[count:]
	return count
}

// take removes and returns the packets of id, in the order of their arrival.
func (buffers *packetBuffers) take(id model.VMID) []inboundPacket {
	queue := buffers.queues[id]
	if queue == nil {
		return nil
	}
	delete(buffers.queues, id)
	buffers.size -= queue.size
	return queue.packets
}

// bufferPacket reports whether the buffer of the VM id had room for inbound.
func (plane *Plane) bufferPacket(id model.VMID, inbound inboundPacket) bool {
	plane.mutex.Lock()
	defer plane.mutex.Unlock()
	now := plane.GetTime()
	plane.CountDrops("buffer_stale", plane.buffers.removeStalePackets(id, now))
	return plane.buffers.add(id, inbound, now)
}

// DropCancelledBuffers discards the packets of the VMs that table does not expect.
func (plane *Plane) DropCancelledBuffers(table *placement.Table) {
	plane.mutex.Lock()
	defer plane.mutex.Unlock()
	for id := range plane.buffers.queues {
		if !table.GetEntry(id).Prepared {
			plane.CountDrops("migration_cancelled", len(plane.buffers.take(id)))
		}
	}
}

// takeBufferLocked removes the buffer of a VM that resumes. It returns the packets for the guest, and
// the guest's own from ForwardOverdueSegments. The caller holds Plane.mutex.
func (plane *Plane) takeBufferLocked(id model.VMID) (inbound []inboundPacket, overdueSegments [][]byte) {
	plane.CountDrops("buffer_stale", plane.buffers.removeStalePackets(id, plane.GetTime()))
	buffered := plane.buffers.take(id)
	inbound = buffered[:0]
	for _, held := range buffered {
		if held.isFromGuest {
			overdueSegments = append(overdueSegments, held.Data)
		} else {
			inbound = append(inbound, held)
		}
	}
	return inbound, overdueSegments
}
