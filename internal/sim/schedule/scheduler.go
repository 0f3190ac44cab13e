// Package schedule decides which VM migrates when and where, which host reboots, and which VMs and
// hosts the old_host_loss and vm_delete_reuse faults select.
//
// The Scheduler does no I/O and reads no clock. Its output is a function of the workload's seed and
// of the events that it receives. Times are offsets from the start of the first phase, and VMs and
// hosts are indexes of the workload.Plan.
package schedule

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

type vmState int

const (
	vmIdle     vmState = iota
	vmChained          // Running, and reserved for the next hop of its chain.
	vmInFlight         // Migrating or being replaced; only the caller's answer tells where it is.
	vmLost
)

type virtualMachine struct {
	state        vmState
	host         int
	earlierHosts []int         // Oldest first.
	resumeTime   time.Duration // Of the last completed migration, if earlierHosts is not empty.
	chainVersion int           // Incremented to cancel the pending hop.
}

// transfer is a VM's move, by migration or by replacement, whose result is outstanding.
type transfer struct {
	source, destination hostBoot
	isFirstHop          bool
	remainingHopCount   int
}

type timer struct {
	deadline time.Duration
	run      func()
}

// Scheduler is the state machine. It is not safe for concurrent use.
type Scheduler struct {
	workload      *workload.Workload
	plan          *workload.Plan
	countSessions func(vm int) int
	end           time.Duration // Of the last phase. Nothing pauses or stops afterwards.
	// The arrival times have their own stream, so they do not depend on the timing of any result.
	arrivalRandom, random *rand.Rand

	now     time.Duration
	timers  []timer // Ordered by deadline, then by creation.
	actions []Action

	phase           workload.Phase
	vms             []virtualMachine
	hosts           []host
	transfers       map[int]transfer // By VM.
	migrationCount  int
	armedHostLosses []int // Indexes of the old_host_loss faults that wait for a migration.
}

// New returns a Scheduler. countSessions returns the number of open sessions of a VM.
func New(definition *workload.Workload, plan *workload.Plan, countSessions func(vm int) int) *Scheduler {
	s := &Scheduler{
		workload: definition, plan: plan, countSessions: countSessions, end: definition.Timeline.GetPhasesEnd(),
		arrivalRandom: definition.NewRandom("arrivals"), random: definition.NewRandom("migrations"),
		vms: make([]virtualMachine, len(plan.VMs)), hosts: make([]host, definition.Fleet.HostCount),
		transfers: map[int]transfer{},
	}
	for index, vm := range plan.VMs {
		s.addResident(vm.Host, index)
	}
	for index := range definition.Timeline.Phases {
		s.setTimer(definition.Timeline.GetPhaseStart(index), func() { s.startPhase(index) })
	}
	for index, scripted := range definition.Migration.Scripted {
		s.setTimer(workload.Seconds(scripted.AtS)-scriptedNotice, func() { s.startScripted(index) })
	}
	for index, fault := range definition.Faults {
		s.setTimer(workload.Seconds(fault.AtS), func() { s.startFault(index) })
	}
	s.setTimer(s.end, s.endPhases)
	return s
}

// GetDeadline returns the time of the next call to Advance, or false if only events can cause more actions.
func (s *Scheduler) GetDeadline() (time.Duration, bool) {
	if len(s.timers) == 0 {
		return 0, false
	}
	return s.timers[0].deadline, true
}

// Advance runs the timers that are due at now. It returns their actions, after those of the events
// since the last call. Call it after every event.
func (s *Scheduler) Advance(now time.Duration) []Action {
	for len(s.timers) > 0 && s.timers[0].deadline <= now {
		due := s.timers[0]
		s.timers = s.timers[1:]
		// A late call does not shift the schedule: the delay shows in the measured pause delay.
		s.now = due.deadline
		due.run()
	}
	actions := s.actions
	s.actions = nil
	return actions
}

// FinishMigration reports the end of the migration of vm. now is its resume time if it paused.
func (s *Scheduler) FinishMigration(now time.Duration, vm int, position Position) {
	s.now = now
	move := s.transfers[vm]
	if s.finishTransfer(vm, position) {
		if position == OnDestination {
			s.vms[vm].earlierHosts = append(s.vms[vm].earlierHosts, move.source.host)
			s.vms[vm].resumeTime = now
			s.triggerHostLoss(vm, move.source)
		}
		s.continueChain(vm, move, position == OnDestination)
	}
	s.updateEvacuations()
}

// FinishReplacement reports that the replacement of vm runs on the destination, or runs Nowhere.
func (s *Scheduler) FinishReplacement(now time.Duration, vm int, position Position) {
	s.now = now
	s.vms[vm].earlierHosts = nil
	s.finishTransfer(vm, position)
	s.updateEvacuations()
}

// FinishHostStart reports that a stopped host runs again.
func (s *Scheduler) FinishHostStart(now time.Duration, host int) {
	s.now = now
	s.hosts[host].state = hostRunning
	s.updateEvacuations()
}

func (s *Scheduler) setTimer(deadline time.Duration, run func()) {
	position := sort.Search(len(s.timers), func(index int) bool { return s.timers[index].deadline > deadline })
	s.timers = slices.Insert(s.timers, position, timer{deadline, run})
}

func (s *Scheduler) emitAction(action Action) { s.actions = append(s.actions, action) }

func (s *Scheduler) startTransfer(vm, destination int, move transfer) {
	move.source, move.destination = s.getBoot(s.vms[vm].host), s.getBoot(destination)
	s.transfers[vm] = move
	s.vms[vm].state = vmInFlight
	s.vms[vm].chainVersion++
	s.hosts[move.source.host].outboundCount++
	s.addInbound(destination)
}

// finishTransfer moves vm to position, and reports whether it is still running there.
func (s *Scheduler) finishTransfer(vm int, position Position) bool {
	move := s.transfers[vm]
	delete(s.transfers, vm)
	s.hosts[move.source.host].outboundCount--
	s.hosts[move.destination.host].inboundCount--
	s.removeResident(vm)
	owner := move.destination
	if position == OnSource || (position == Nowhere && s.isCurrent(move.destination)) {
		owner = move.source
	}
	// A result can be overtaken by the loss of the host that it names.
	if position == Nowhere || !s.isCurrent(owner) {
		s.loseVM(vm, owner.host)
		return false
	}
	s.addResident(owner.host, vm)
	s.vms[vm].state = vmIdle
	return true
}

func (s *Scheduler) loseVM(vm, host int) {
	s.vms[vm].state = vmLost
	s.vms[vm].chainVersion++
	s.emitAction(LoseVM{VM: vm, Host: host})
}

// sampleElement returns a uniformly random element, or workload.NoIndex if there is none.
func (s *Scheduler) sampleElement(candidates []int) int {
	if len(candidates) == 0 {
		return workload.NoIndex
	}
	return candidates[s.random.IntN(len(candidates))]
}

// sampleIndex returns a uniformly random index below count that satisfies condition, or workload.NoIndex.
func (s *Scheduler) sampleIndex(count int, condition func(index int) bool) int {
	// Most indexes usually qualify, so a few draws save the scan of a whole fleet.
	for range 8 {
		if index := s.random.IntN(count); condition(index) {
			return index
		}
	}
	return s.sampleElement(workload.SelectIndexes(count, condition))
}
