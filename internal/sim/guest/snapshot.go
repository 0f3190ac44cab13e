package guest

import (
	"bytes"
	"encoding/gob"
	"fmt"

	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"github.com/ovgate/ovgate/internal/sim/guest/tcpstack"
)

const snapshotVersion = 1

// snapshot is the serialized form of a VM.
type snapshot struct {
	Version      int
	Identity     Identity
	Monitor      inputMonitor
	Timeouts     uint64
	Applications [][]byte
	Connections  []connectionSnapshot // parallel to Stack.Accepted
	Stack        tcpstack.Checkpoint
}

type connectionSnapshot struct {
	Handler []byte
	Failed  bool
}

// Save serializes a paused VM, which can still resume in this process afterwards.
func (vm *VM) Save() ([]byte, error) {
	vm.mutex.Lock()
	defer vm.mutex.Unlock()
	if vm.state != statePaused {
		return nil, fmt.Errorf("save VM %s: it is not paused", vm.identity.Name)
	}
	saved := snapshot{Version: snapshotVersion, Identity: vm.identity, Monitor: vm.monitor, Timeouts: vm.priorTimeouts + vm.stack.CountTimeouts()}
	for _, application := range vm.applications {
		saved.Applications = append(saved.Applications, application.Save())
	}
	endpoints := make([]*tcp.Endpoint, 0, len(vm.connections))
	for connection := range vm.connections {
		endpoints = append(endpoints, connection.socket.Endpoint)
		saved.Connections = append(saved.Connections, connectionSnapshot{Handler: connection.handler.Save(), Failed: connection.Err() != nil})
	}
	saved.Stack = vm.stack.Save(endpoints)
	var output bytes.Buffer
	if err := gob.NewEncoder(&output).Encode(&saved); err != nil {
		return nil, fmt.Errorf("save VM %s: %w", vm.identity.Name, err)
	}
	return output.Bytes(), nil
}

// Restore returns the paused VM that state describes. The state must come from VM.Save in the same
// program, and factories must be the list with which that VM was created.
func Restore(state []byte, factories []ApplicationFactory) (*VM, error) {
	var saved snapshot
	if err := gob.NewDecoder(bytes.NewReader(state)).Decode(&saved); err != nil {
		return nil, fmt.Errorf("decode VM state: %w", err)
	}
	switch name := saved.Identity.Name; {
	case saved.Version != snapshotVersion:
		return nil, fmt.Errorf("restore VM %s: state has version %d, expected %d", name, saved.Version, snapshotVersion)
	case len(saved.Applications) != len(factories)+1:
		return nil, fmt.Errorf("restore VM %s: state has %d applications, expected %d", name, len(saved.Applications), len(factories)+1)
	case len(saved.Connections) != len(saved.Stack.Accepted):
		return nil, fmt.Errorf("restore VM %s: state has %d handlers for %d connections", name, len(saved.Connections), len(saved.Stack.Accepted))
	}
	vm, err := newVM(saved.Identity, factories, saved.Applications)
	if err != nil {
		return nil, err
	}
	if err := vm.restoreConnections(&saved); err != nil {
		vm.Destroy()
		return nil, fmt.Errorf("restore VM %s: %w", saved.Identity.Name, err)
	}
	return vm, nil
}

func (vm *VM) restoreConnections(saved *snapshot) error {
	vm.mutex.Lock()
	defer vm.mutex.Unlock()
	vm.priorTimeouts, vm.monitor.MisdeliveredBytes = saved.Timeouts, saved.Monitor.MisdeliveredBytes
	if saved.Monitor.KnownTuples != nil {
		vm.monitor.KnownTuples = saved.Monitor.KnownTuples
	}
	sockets, err := vm.stack.Restore(saved.Stack)
	if err != nil {
		return err
	}
	for index, socket := range sockets {
		connection := vm.addConnection(socket)
		connection.failed = saved.Connections[index].Failed
		listener, ok := vm.listeners[connection.LocalPort()]
		if !ok {
			return fmt.Errorf("no application listens on port %d", connection.LocalPort())
		}
		if connection.handler, err = listener.application.RestoreHandler(connection, saved.Connections[index].Handler); err != nil {
			return fmt.Errorf("restore handler of the connection from %s: %w", connection.Peer(), err)
		}
	}
	return nil
}
