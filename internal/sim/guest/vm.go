// Package guest implements the netstack VM: a gVisor TCP/IP stack and event-driven applications
// that can pause, move to another process and resume.
//
// A VM has no goroutine. It runs under its mutex inside Deliver, Call, Resume and the callback of
// one alarm, and has sent all its packets when it releases the mutex.
package guest

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/alarm"
	"github.com/ovgate/ovgate/internal/sim/guest/tcpstack"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

const (
	// mtu is the guest's interface MTU. The peer's MSS option keeps packets within the tunnel's.
	mtu = 1500
	// maxReceiveRingBytes bounds the packets that a paused VM keeps, as an interface's ring does.
	maxReceiveRingBytes = 16 << 20
)

// Identity is the immutable description of a VM. It migrates with the VM.
type Identity struct {
	ID      model.VMID
	Name    string
	Tenant  string
	Address netip.Addr
}

// SendFunc transmits a batch of IPv4 packets. It must not retain them, and must not call the VM.
type SendFunc func(packets [][]byte)

type runState int

const (
	statePaused runState = iota
	stateRunning
	stateDestroyed
)

// VM is a netstack guest. Its methods are safe for concurrent use.
type VM struct {
	identity Identity
	// applications follows the list of factories, and ends with the built-in services.
	applications []Application
	// pausing makes the VM skip its remaining callbacks, so that Pause gets the mutex soon.
	pausing atomic.Bool

	mutex            sync.Mutex
	state            runState
	send             SendFunc
	stack            *tcpstack.Stack
	listeners        map[uint16]listener
	acceptable       bool // whether a listener may have a connection to accept
	connections      map[*Connection]struct{}
	readyConnections []*Connection
	monitor          inputMonitor
	priorTimeouts    uint64 // retransmission timeouts in other processes
	receiveRing      [][]byte
	receiveRingBytes int
	workspace        *workspace // set while the VM runs
	wakeupAlarm      *alarm.Alarm
}

type listener struct {
	endpoint    *tcp.Endpoint
	application Application
}

// New returns a VM that runs the built-in services and one application from each factory.
// It stays paused until Start.
func New(identity Identity, factories []ApplicationFactory) (*VM, error) {
	return newVM(identity, factories, make([][]byte, len(factories)+1))
}

func newVM(identity Identity, factories []ApplicationFactory, applicationStates [][]byte) (*VM, error) {
	vm := &VM{
		identity:    identity,
		listeners:   map[uint16]listener{},
		connections: map[*Connection]struct{}{},
		monitor:     inputMonitor{Address: identity.Address, KnownTuples: map[uint64]bool{}},
	}
	vm.wakeupAlarm = alarm.NewInline(vm.runTimers)
	var err error
	if vm.stack, err = tcpstack.New(identity.Address, mtu, stackOutput{vm}); err != nil {
		return nil, fmt.Errorf("create stack of VM %s: %w", identity.Name, err)
	}
	for index, factory := range append(slices.Clip(factories), newServices) {
		if err := vm.addApplication(factory, applicationStates[index]); err != nil {
			vm.Destroy()
			return nil, fmt.Errorf("create application %d of VM %s: %w", index, identity.Name, err)
		}
	}
	return vm, nil
}

func (vm *VM) addApplication(factory ApplicationFactory, state []byte) error {
	application, err := factory(vm, state)
	if err != nil {
		return err
	}
	vm.applications = append(vm.applications, application)
	for _, port := range application.Ports() {
		socket, err := vm.stack.Listen(port)
		if err != nil {
			return err
		}
		entry := waiter.NewFunctionEntry(waiter.ReadableEvents, func(waiter.EventMask) { vm.acceptable = true })
		socket.Queue.EventRegister(&entry)
		vm.listeners[port] = listener{endpoint: socket.Endpoint, application: application}
	}
	return nil
}

// Identity returns the VM's identity.
func (vm *VM) Identity() Identity { return vm.identity }

// Application returns the application that the factory at index created.
func (vm *VM) Application(index int) Application { return vm.applications[index] }

// Start runs a new VM, which transmits through send.
func (vm *VM) Start(send SendFunc) { vm.continueExecution(send, func() {}) }

// Resume runs a paused or restored VM, which transmits through send from now on.
func (vm *VM) Resume(send SendFunc, event ResumeEvent) {
	vm.continueExecution(send, func() {
		for _, application := range vm.applications {
			application.Resume(event)
		}
	})
}

func (vm *VM) continueExecution(send SendFunc, notifyApplications func()) {
	vm.mutex.Lock()
	defer vm.mutex.Unlock()
	if vm.state != statePaused {
		return
	}
	vm.state, vm.send, vm.acceptable = stateRunning, send, true
	vm.stack.Clock.Start()
	vm.run(func() {
		notifyApplications()
		for connection := range vm.connections {
			connection.markReady()
		}
		vm.stack.Inject(vm.receiveRing)
		vm.receiveRing, vm.receiveRingBytes = nil, 0
	})
}

// Pause stops the VM's packets, timers and clock, and returns the CLOCK_MONOTONIC time at which it
// stopped. Every packet that the VM has emitted has been passed to its SendFunc by then.
func (vm *VM) Pause() int64 {
	vm.pausing.Store(true)
	vm.mutex.Lock()
	defer vm.mutex.Unlock()
	vm.pausing.Store(false)
	if vm.state == stateRunning {
		vm.state = statePaused
		vm.stack.Clock.Stop()
		vm.wakeupAlarm.Set(0)
	}
	return monotime.Now()
}

// Destroy releases the VM without sending a packet or running a callback.
func (vm *VM) Destroy() {
	vm.mutex.Lock()
	defer vm.mutex.Unlock()
	if vm.state != stateDestroyed {
		vm.state, vm.receiveRing = stateDestroyed, nil
		vm.wakeupAlarm.Set(0)
		vm.stack.Close()
	}
}

// Deliver processes a batch of IPv4 packets, which it does not retain. A paused VM keeps them
// until it resumes in this process, and drops those that exceed its receive ring.
func (vm *VM) Deliver(packets [][]byte) {
	vm.mutex.Lock()
	defer vm.mutex.Unlock()
	for _, packet := range packets {
		vm.monitor.inspectPacket(packet)
	}
	switch vm.state {
	case stateRunning:
		vm.run(func() { vm.stack.Inject(packets) })
	case statePaused:
		for _, packet := range packets {
			if vm.receiveRingBytes+len(packet) <= maxReceiveRingBytes {
				vm.receiveRing = append(vm.receiveRing, slices.Clone(packet))
				vm.receiveRingBytes += len(packet)
			}
		}
	}
}

// Call runs function like an application callback. It returns false without running function if
// the VM is paused or destroyed.
func (vm *VM) Call(function func()) bool {
	vm.mutex.Lock()
	defer vm.mutex.Unlock()
	if vm.state != stateRunning {
		return false
	}
	vm.run(function)
	return true
}

// run calls function, then runs TCP and the applications until neither has work left.
func (vm *VM) run(function func()) {
	vm.workspace = workspacePool.Get().(*workspace)
	function()
	vm.stack.ProcessSegments()
	if vm.acceptable && !vm.pausing.Load() {
		vm.acceptConnections()
	}
	index := 0
	for ; index < len(vm.readyConnections) && !vm.pausing.Load(); index++ {
		connection := vm.readyConnections[index]
		connection.ready = false
		if !connection.closed {
			connection.handler.Ready()
		}
	}
	vm.readyConnections = slices.Delete(vm.readyConnections, 0, index)
	vm.sendBatch()
	workspacePool.Put(vm.workspace)
	vm.workspace = nil
	vm.wakeupAlarm.Set(vm.stack.Clock.GetNextDeadline())
}

func (vm *VM) acceptConnections() {
	vm.acceptable = false
	for _, listener := range vm.listeners {
		for {
			endpoint, queue, err := listener.endpoint.Accept(nil)
			if err != nil {
				break
			}
			connection := vm.addConnection(tcpstack.Socket{Endpoint: endpoint.(*tcp.Endpoint), Queue: queue})
			tcpstack.DiscardAmbiguousRTT(endpoint.(*tcp.Endpoint))
			connection.handler = listener.application.Accept(connection)
			connection.markReady()
		}
	}
}

func (vm *VM) runTimers() { vm.Call(vm.stack.Clock.RunExpiredTimers) }
