package host

import (
	"testing"

	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// queuedPort is a port whose guest has emitted a packet during the pause, as in a TAP queue.
type queuedPort struct {
	datapath.Device
	queued []byte
	// checkDrain runs after the packet has been sent.
	checkDrain func()
}

func (port queuedPort) Open() (datapath.Device, error) { return port, nil }

func (port queuedPort) DrainQueue(attached *datapath.Attachment) {
	attached.SendPackets([][]byte{port.queued})
	port.checkDrain()
}

// pauseWithBufferedSegment pauses a VM for a migration to destination, which then buffers segment 1.
func pauseWithBufferedSegment(t *testing.T) (path testPath, destination *Agent, handoff []byte) {
	path = newTestPath(t, newRecordingGuest())
	destination = path.cluster.startHost("b")
	handoff, _ = pauseVM(t, path.agent, destination, path.vm)
	path.gateway.sendSegment(destination, path.vm, 2, 1)
	waitForBuffer(t, destination, 1)
	return path, destination, handoff
}

func TestResumeSendsTheQueueFirstAndNoForwardedPacket(t *testing.T) {
	guest := newRecordingGuest()
	path := newTestPath(t, newRecordingGuest())
	gateway, vm, destination := path.gateway, path.vm, path.cluster.startHost("b")
	handoff, _ := pauseVM(t, path.agent, destination, vm)
	gateway.sendSegment(path.agent, vm, 1, 1)
	waitForDrop(t, destination, "buffer_stale")

	device, err := guest.Open()
	requireSuccess(t, err)
	resumeVM(t, destination, handoff, queuedPort{device, newSegment(vm.Address, ingressAddress, 1), func() {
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

func TestResumeDropsAnOldBuffer(t *testing.T) {
	guest := newRecordingGuest()
	path, destination, handoff := pauseWithBufferedSegment(t)
	gateway, vm := path.gateway, path.vm
	path.cluster.bufferTime.Add(int64(tunnel.MaxBufferAge) + 1)

	resumeVM(t, destination, handoff, guest.MemoryPort)
	waitForDrop(t, destination, "buffer_stale")
	gateway.sendSegment(destination, vm, 2, 2)
	guest.expectSequence(t, 2)
}

// A transferred session keeps the address of its first gateway.
func TestDestinationKeepsAGuestsCopyForAnyGatewayAddress(t *testing.T) {
	path, destination, _ := pauseWithBufferedSegment(t)
	outer := path.gateway.newHeader(path.vm, 2)
	outer.HopCount = tunnel.GuestCopyHopCount
	path.gateway.data.Send(destination.Host().Endpoint, encodeDatagram(outer, newSegment(path.vm.Address, ingressAddress.Next(), 1)))
	waitForBuffer(t, destination, 2)
}
