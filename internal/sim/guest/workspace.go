package guest

import (
	"bytes"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip"
)

// workspace holds the buffers that a VM borrows while it runs, so that an idle VM has none.
type workspace struct {
	scratch         [64 << 10]byte
	readDestination tcpip.SliceWriter
	writeSource     bytes.Reader

	// packets is the batch to send. Its elements are consecutive in packetBytes[:usedBytes].
	packets     [][]byte
	packetBytes [128 << 10]byte
	usedBytes   int
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// stackOutput adds the packets of a VM's stack to the batch in the VM's workspace.
type stackOutput struct{ vm *VM }

func (output stackOutput) AllocatePacket(size int) []byte {
	space := output.vm.workspace
	if space.usedBytes+size > len(space.packetBytes) {
		output.vm.sendBatch()
	}
	packet := space.packetBytes[space.usedBytes : space.usedBytes+size]
	space.usedBytes += size
	space.packets = append(space.packets, packet)
	return packet
}

func (vm *VM) sendBatch() {
	if space := vm.workspace; len(space.packets) > 0 {
		vm.send(space.packets)
		space.packets, space.usedBytes = space.packets[:0], 0
	}
}

// Buffer returns 64 KiB of scratch space that is valid until the current callback returns.
func (vm *VM) Buffer() []byte { return vm.workspace.scratch[:] }
