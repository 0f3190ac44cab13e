package datapath

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

func TestBufferIsBounded(t *testing.T) {
	buffers := packetBuffers{queues: map[model.VMID]*packetQueue{}}
	inbound := inboundPacket{}
	inbound.Data = newSegment(ingressAddress, testVM.Address, 1)
	inbound.Data = append(inbound.Data, make([]byte, 60000)...)
	for range 2 * maxHostBufferSize / maxVMBufferSize {
		id := model.NewVMID()
		for buffers.add(id, inbound, time.Time{}) {
		}
		if size := buffers.queues[id].size; size > maxVMBufferSize || buffers.size > maxHostBufferSize {
			t.Fatalf("one VM has %d buffered bytes and the host %d", size, buffers.size)
		}
	}
	for id := range buffers.queues {
		buffers.take(id)
	}
	if buffers.size != 0 || buffers.peakSize < maxHostBufferSize-maxVMBufferSize {
		t.Fatalf("size is %d and peak %d, expected 0 and almost %d", buffers.size, buffers.peakSize, maxHostBufferSize)
	}
}
