package host

import (
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/model"
)

// preparedDevice is the agent's duplicate of a configured descriptor.
type preparedDevice struct {
	file  *os.File
	setup *tap.Setup
}

// preparedDevices holds the devices of PrepareDevice until their VMs are connected or have left. Closing the last descriptor
// of a device blocks, so no lock is held for that.
type preparedDevices struct {
	mutex    sync.Mutex
	devices  map[model.VMID]preparedDevice
	isClosed bool
}

// putDevice returns the file that the caller must close, or nil.
func (prepared *preparedDevices) putDevice(id model.VMID, device preparedDevice) *os.File {
	prepared.mutex.Lock()
	defer prepared.mutex.Unlock()
	if prepared.isClosed {
		return device.file
	}
	if prepared.devices == nil {
		prepared.devices = map[model.VMID]preparedDevice{}
	}
	previous := prepared.devices[id]
	prepared.devices[id] = device
	return previous.file
}

// findSetup returns nil unless file is a duplicate of the descriptor that was prepared for id.
func (prepared *preparedDevices) findSetup(id model.VMID, file *os.File) *tap.Setup {
	prepared.mutex.Lock()
	defer prepared.mutex.Unlock()
	device := prepared.devices[id]
	if isSame, err := tap.IsSameOpenFile(device.file, file); err != nil || !isSame {
		return nil
	}
	return device.setup
}

func (prepared *preparedDevices) releaseDevices(mustRelease func(model.VMID) bool) {
	var files []*os.File
	prepared.mutex.Lock()
	for id, device := range prepared.devices {
		if mustRelease(id) {
			files = append(files, device.file)
			delete(prepared.devices, id)
		}
	}
	prepared.mutex.Unlock()
	for _, file := range files {
		file.Close()
	}
}

func (prepared *preparedDevices) close() {
	prepared.mutex.Lock()
	prepared.isClosed = true
	prepared.mutex.Unlock()
	prepared.releaseDevices(func(model.VMID) bool { return true })
}

// PrepareDevice implements API. It claims nothing: Resume or Abort decides whether the device is free.
func (agent *Agent) PrepareDevice(_ context.Context, id model.VMID, port Port) error {
	tapPort, _ := port.(TAPPort)
	if tapPort.File == nil {
		return nil
	}
	if !agent.isPresent(id) {
		return fmt.Errorf("prepare the device of VM %s, which needs Attach or Prepare first: %w", id, ErrNotFound)
	}
	setup, err := tap.Configure(tapPort.File)
	if err != nil {
		return fmt.Errorf("prepare the device of VM %s: %w", id, tap.WrapInvalid(err))
	}
	file, err := tap.Duplicate(tapPort.File)
	if err != nil {
		return fmt.Errorf("prepare the device of VM %s: %w", id, err)
	}
	if replaced := agent.preparedDevices.putDevice(id, preparedDevice{file, setup}); replaced != nil {
		replaced.Close()
	}
	agent.releaseUnexpectedDevices() // A Cancel may have overtaken the call.
	return nil
}

func (agent *Agent) isPresent(id model.VMID) bool {
	entry, _ := agent.getVM(id)
	return entry.IsPresent()
}

// releaseUnexpectedDevices closes the prepared devices of the VMs that are no longer on this host.
func (agent *Agent) releaseUnexpectedDevices() {
	agent.preparedDevices.releaseDevices(func(id model.VMID) bool { return !agent.isPresent(id) })
}

// addSetup returns port with its descriptor configured. It precedes eventMutex, so that no other VM's event waits for the kernel.
func (agent *Agent) addSetup(id model.VMID, port Port) Port {
	tapPort, _ := port.(TAPPort)
	if tapPort.File == nil {
		return port
	}
	if tapPort.Setup = agent.preparedDevices.findSetup(id, tapPort.File); tapPort.Setup == nil {
		tapPort.Setup, _ = tap.Configure(tapPort.File) // Opening the port returns the error again.
	}
	return tapPort
}
