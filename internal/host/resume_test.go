package host

import (
	"testing"

	"github.com/ovgate/ovgate/internal/host/tap"
	"github.com/ovgate/ovgate/internal/model"
)

// queuedPort is a port whose guest has emitted a packet during the pause, as in a TAP queue.
type queuedPort struct {
	memoryDevice
	queued []byte
	// checkDrain runs after the packet has been sent.
	checkDrain func()
}

func (port queuedPort) open() (device, error) { return port, nil }

func (port queuedPort) drainQueue(attached *attachment) {
	batch := outboundBatch{attached: attached}
	batch.HandlePacket(port.queued, tap.Offload{})
	batch.EndBatch()
	port.checkDrain()
}

func TestResumeSendsTheQueueFirstAndNoForwardedPacket(t *testing.T) {
	guest := newRecordingGuest()
	path := newTestPath(t, newRecordingGuest())
	gateway, vm, destination := path.gateway, path.vm, path.cluster.startHost("b")
	handoff, _ := pauseVM(t, path.agent, destination, vm)
	gateway.sendSegment(path.agent, vm, 1, 1)
	waitForDrop(t, destination, "buffer_stale")

	resumeVM(t, destination, handoff, queuedPort{memoryDevice{guest.MemoryPort}, newSegment(vm.Address, ingressAddress, 1), func() {
		if entry, _ := destination.getVM(vm.ID); entry.Location.State == model.StateRunning {
			t.Error("the VM's location is running before its queue is sent")
		}
	}})
	if queued := receiveValue(t, gateway.packets); queued.header != gateway.newHeader(vm, 0) {
		t.Fatalf("the queued packet has header %+v, expected epoch 0", queued.header)
	}
	gateway.sendSegment(destination, vm, 2, 2)
	guest.expectSequence(t, 2)
}
