package host

import (
	"bytes"
	"time"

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
	// maxBufferAge is a Linux guest's shortest retransmission timeout.
	maxBufferAge = 200 * time.Millisecond
)

// packetBuffers holds the packets that arrive between Prepare and Resume.
type packetBuffers struct {
	queues         map[model.VMID]*packetQueue
	size, peakSize int
}

type packetQueue struct {
	packets []inboundPacket
	size    int
	// createdAt is the arrival of the first packet.
	createdAt time.Time
}

// add copies inbound to the queue of id, and reports whether it had room.
func (buffers *packetBuffers) add(id model.VMID, inbound inboundPacket, now time.Time) bool {
	queue := buffers.queues[id]
	if queue == nil {
		queue = &packetQueue{createdAt: now}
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

// isStale reports whether the packets of id would harm a guest whose clock is stepped at the resume. Their
// ACKs would enter the pause into its RTT estimate and pacing rate, with a window for a whole burst.
func (buffers *packetBuffers) isStale(id model.VMID, now time.Time) bool {
	queue := buffers.queues[id]
	return queue != nil && now.Sub(queue.createdAt) > maxBufferAge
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
