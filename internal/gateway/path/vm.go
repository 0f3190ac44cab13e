package path

import "time"

const (
	maxVMWindow = 64 << 20
	// guestTargetDelay is the queueing delay behind the agent beyond which a VM's window shrinks.
	guestTargetDelay = 20 * time.Millisecond
	// maxPriorityRun is the number of consecutive turns of a class while a lower one waits.
	maxPriorityRun = 8
	// A flow that has waited longer than bulkTargetWait in classBulk gets a window update that is
	// smaller in proportion, so that more downloads share the window and the next round is shorter.
	bulkTargetWait = 250 * time.Millisecond
	// urgentDelay is the time for which classUrgent yields to classSparse. Guests allow that much for a delayed ACK.
	urgentDelay = 40 * time.Millisecond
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
	// promptSentAt is the latest send time of data or a window update that it has answered within guestTargetDelay.
	promptSentAt time.Duration
	// probingFlow is the only flow that sends tail loss probes until the guest answers, or nil.
	probingFlow *Flow
	// catchUpEnd ends the catchUpPeriod of the last resume.
	catchUpEnd time.Duration
	// preloadCount counts the transmissions to this path during the present pause.
	preloadCount int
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
	path.restartWindowIfQuiet() // It precedes the probes of this move, which would count as traffic.
	vm.attach(path)
	path.CheckMTU() // A move begins with a pause, so the result precedes the resume.
	vm.requestTurn()
}

func (vm *VM) attach(path *Path) {
	owner := path.tenants[vm.tenantName]
	if owner == nil {
		owner = &tenant{}
		path.tenants[vm.tenantName] = owner
	}
	owner.vmCount++
	vm.path, vm.attached, vm.preloadCount = path, &attachment{vm: vm, tenant: owner}, 0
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

// getTurnCost lets several flows share even the smallest windows, which shortens the wait for a turn.
func (vm *VM) getTurnCost() int { return min(quantum, vm.window/4, vm.path.window.size/4) }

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

// selectClass returns the class whose turn it is. canServe(classUrgent) must hold.
func (vm *VM) selectClass() class {
	selected := classUrgent
	if urgent := &vm.queues[classUrgent]; !urgent.isEmpty() && !vm.queues[classSparse].isEmpty() && vm.hasSpaceFor(classSparse) {
		if vm.path.scheduler.getTime()-urgent.peek().urgentSince < urgentDelay {
			selected = classSparse
		}
	}
	for vm.queues[selected].isEmpty() || (vm.runLengths[selected] == maxPriorityRun && vm.canServe(selected+1)) {
		vm.runLengths[selected] = 0
		selected++
	}
	vm.runLengths[selected] = min(vm.runLengths[selected]+1, maxPriorityRun)
	return selected
}

// serveFlow gives one flow its turn. canServe(classUrgent) must hold.
func (vm *VM) serveFlow() {
	selected := vm.selectClass()
	flow := vm.queues[selected].pop()
	flow.isQueued[selected] = false
	switch selected {
	case classUrgent:
		flow.transmit(0)
	case classSparse:
		flow.transmit(vm.getTurnCost())
	default:
		waitTime := max(flow.getTime()-flow.bulkSince, bulkTargetWait)
		cost := vm.getTurnCost()
		flow.transmitWithin(cost, max(cost*int(bulkTargetWait)/int(waitTime), TransmissionCost))
	}
}

// isOvertaken reports whether the guest has promptly answered something that was sent at sentAt or later.
// Its queues are first in, first out, so they do not explain a late answer.
func (vm *VM) isOvertaken(sentAt time.Duration) bool { return sentAt <= vm.promptSentAt }

// adjustWindow takes the end of the wait for cost that was sent at sentAt. TCP lets the guest delay its answer by ackDelay.
func (vm *VM) adjustWindow(cost int, sentAt, ackDelay time.Duration) {
	excessDelay := vm.path.scheduler.getTime() - sentAt - vm.path.smoothedRoundTrip - guestTargetDelay
	if excessDelay <= 0 {
		vm.promptSentAt = max(vm.promptSentAt, sentAt)
	}
	switch {
	case 2*vm.unansweredCost < vm.window:
		// The window limits nothing, so the answer says nothing about its size.
	case excessDelay <= ackDelay || vm.isOvertaken(sentAt):
		// A small window grows faster than a large one, so that the loops of all gateways get similar shares.
		increment := max(cost/4, cost*vm.path.scheduler.initialWindow/vm.window/2)
		vm.window = min(vm.window+increment, maxVMWindow)
	default:
		vm.shrinkWindow(cost / 2)
	}
}

// shrinkWindow also probes the path, because the host may be the cause of a late or missing answer.
func (vm *VM) shrinkWindow(decrement int) {
	vm.window = max(vm.window-decrement, vm.path.scheduler.getMinWindow())
	vm.path.RequestProbe()
}
