package path

import "time"

const (
	maxVMWindow = 64 << 20
	// guestTargetDelay is the queueing delay behind the agent beyond which a VM's window shrinks.
	guestTargetDelay = 20 * time.Millisecond
	// maxPriorityRun is the number of consecutive turns of a class while a lower one waits.
	maxPriorityRun = 8
)

// class selects one of a VM's queues. A lower value has priority.
type class uint8

const (
	// classUrgent holds the flows with fresh ACKs or loss repairs, without which timers expire. They
	// send nothing else, and ignore the VM's window.
	classUrgent class = iota
	// classSparse holds the flows with little data. They may fill the window twice, so that they never wait for bulk data.
	classSparse
	// classBulk holds the flows with more data, with a window update or with a repeated ACK.
	classBulk
	classCount
)

// VM holds the flows to one VM. Its window limits the cost that the guest has not answered, which
// covers the queues behind the agent.
type VM struct {
	tenantName string
	path       *Path
	attached   *attachment
	queues     [classCount]fifo[*Flow]
	// runLengths counts the turns of each class since the last turn of a lower one.
	runLengths [classCount]uint8

	window, unansweredCost int
	// answeredSentAt is the latest send time of data that the guest has acknowledged.
	answeredSentAt time.Duration
	// probingFlow is the only flow that sends tail loss probes until the guest answers, or nil.
	probingFlow *Flow
}

// attachment is one stay of a VM on a path. It remains in the tenant's turns after the VM has left.
type attachment struct {
	share
	vm     *VM
	tenant *tenant
}

func (attached *attachment) isReady() bool {
	return attached.vm.attached == attached && attached.vm.canServe(classUrgent)
}

// NewVM returns a VM of the named tenant on path.
func NewVM(tenantName string, path *Path) *VM {
	vm := &VM{tenantName: tenantName}
	vm.attach(path)
	return vm
}

// MoveTo puts the VM and its waiting flows on path. The caller must also Reset each flow.
func (vm *VM) MoveTo(path *Path) {
	vm.Close()
	vm.attach(path)
	path.CheckMTU() // A move begins with a pause, so the result precedes the resume.
	if path.turns.isEmpty() && path.scheduler.getTime()-path.probedAt >= silenceTimeout {
		// The path has little traffic, so its window is from a time with other competition.
		path.window.size = path.scheduler.initialWindow
		path.window.markDelivered(path.window.sentPosition)
	}
	vm.requestTurn()
}

func (vm *VM) attach(path *Path) {
	owner := path.tenants[vm.tenantName]
	if owner == nil {
		owner = &tenant{}
		path.tenants[vm.tenantName] = owner
	}
	owner.vmCount++
	vm.path, vm.attached = path, &attachment{vm: vm, tenant: owner}
	vm.window = max(vm.window, 2*path.scheduler.initialWindow)
	if path.smoothedRoundTrip == 0 {
		path.CheckMTU()
		path.RequestProbe() // Measures the round trip before there is a queue.
	}
}

// Close removes the VM from its path. Its flows get no further turn.
func (vm *VM) Close() {
	owner := vm.attached.tenant
	owner.vmCount--
	if owner.vmCount == 0 {
		delete(vm.path.tenants, vm.tenantName)
	}
	vm.attached = nil
}

// IsIdle reports whether no flow waits for a turn or for the guest's answer.
func (vm *VM) IsIdle() bool {
	return vm.unansweredCost == 0 && vm.queues[classUrgent].isEmpty() && !vm.hasBacklog()
}

func (vm *VM) hasBacklog() bool {
	return !vm.queues[classSparse].isEmpty() || !vm.queues[classBulk].isEmpty()
}

func (vm *VM) getTurnCost() int { return min(quantum, vm.window, vm.path.window.size) }

func (vm *VM) getSpace() int { return vm.window - vm.unansweredCost }

// canServe reports whether a flow of the class first, or of a lower one, can send.
func (vm *VM) canServe(first class) bool {
	for index := first; index < classCount; index++ {
		if !vm.queues[index].isEmpty() {
			return vm.hasSpaceFor(index)
		}
	}
	return false
}

func (vm *VM) hasSpaceFor(selected class) bool {
	switch selected {
	case classUrgent:
		return true
	case classSparse:
		return vm.unansweredCost < 2*vm.window
	default:
		return vm.unansweredCost < vm.window
	}
}

// requestTurn follows each event after which a waiting flow may be able to send.
func (vm *VM) requestTurn() {
	if attached := vm.attached; attached != nil && vm.canServe(classUrgent) {
		attached.tenant.turns.add(attached)
		vm.path.turns.add(attached.tenant)
		vm.path.markReady()
	}
}

// serveFlow gives one flow its turn. canServe(classUrgent) must hold.
func (vm *VM) serveFlow() {
	selected := classUrgent
	for vm.queues[selected].isEmpty() || (vm.runLengths[selected] == maxPriorityRun && vm.canServe(selected+1)) {
		vm.runLengths[selected] = 0
		selected++
	}
	vm.runLengths[selected] = min(vm.runLengths[selected]+1, maxPriorityRun)
	flow := vm.queues[selected].pop()
	flow.isQueued[selected] = false
	if selected == classUrgent {
		flow.transmit(0)
	} else {
		flow.transmit(vm.getTurnCost())
	}
}

// adjustWindow takes the guest's answer to cost. delay excludes the time for which TCP lets a guest wait.
func (vm *VM) adjustWindow(cost int, delay time.Duration) {
	switch {
	case 2*vm.unansweredCost < vm.window:
		// The window limits nothing, so the answer says nothing about its size.
	case delay <= vm.path.smoothedRoundTrip+guestTargetDelay:
		vm.window = min(vm.window+cost/2, maxVMWindow)
	default:
		vm.shrinkWindow(cost / 2)
	}
}

// shrinkWindow also probes the path, because the host may be the cause of a late or missing answer.
func (vm *VM) shrinkWindow(decrement int) {
	vm.window = max(vm.window-decrement, vm.path.scheduler.getMinWindow())
	vm.path.RequestProbe()
}
