package host

import (
	"bytes"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/packet"
)

// Gateways stop sending when they learn of a pause, so a buffer holds about one round trip of traffic.
// A packet beyond these limits is dropped, and its gateway retransmits it at the resume.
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
	size    int
}

// add copies inbound to the queue of id, and reports whether it had room.
func (buffers *packetBuffers) add(id model.VMID, inbound inboundPacket) bool {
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
	queue.size += size
	buffers.size += size
	buffers.peakSize = max(buffers.peakSize, buffers.size)
	return true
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
